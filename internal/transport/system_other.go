//go:build !linux

package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Other systems are for development: they work, without Linux's tuning.

func readNow(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func writeNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func giveUpAfter(int, time.Duration) {}
func tolerateLoss(int, bool)         {}
func sizeForDistance(int)            {}
func muteArrivals(int, bool)         {}

func countPackets(int) packetCounts                      { return packetCounts{} }
func unsentBytes(int) int                                { return 0 }
func sendSegmented(int, []byte, int, unix.Sockaddr) bool { return false }
