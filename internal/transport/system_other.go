//go:build !linux

package transport

import (
	"net/netip"
	"time"
)

// Other systems are for development: they work, without Linux's tuning.

func giveUpAfter(int, time.Duration) {}
func makeRoom(int)                   {}
func tolerateLoss(int, bool)         {}
func sizeForDistance(int)            {}
func joinDatagrams(int)              {}

func countPackets(int) packetCounts                       { return packetCounts{} }
func segmentBytes(int) int                                { return 0 }
func unsentBytes(int) int                                 { return 0 }
func sendSegmented(int, []byte, int, netip.AddrPort) bool { return false }
