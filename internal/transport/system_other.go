//go:build !linux

package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// Other systems are for development: they work, without Linux's tuning.

func giveUpAfter(int, time.Duration) {}
func tolerateLoss(int, bool)         {}
func sizeForDistance(int)            {}

func countPackets(int) packetCounts                      { return packetCounts{} }
func unsentBytes(int) int                                { return 0 }
func sendSegmented(int, []byte, int, unix.Sockaddr) bool { return false }
