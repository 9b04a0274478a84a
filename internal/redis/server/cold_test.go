package server

import (
	"fmt"
	"testing"
	"time"
)

func TestASlowDiskRefusesOnlyTheReadsThatNeedIt(t *testing.T) {
	const users = 3000
	r := startRig(t, func(o *Options, l *limits) { o.Cluster.Shards, l.roomTimeout, l.probeTime = 1, 50*time.Millisecond, 0 })
	var reads []string
	for i := range users {
		reads = append(reads, fmt.Sprintf("MGET {cold%[1]d}1 {cold%[1]d}2", i))
	}
	r.backend.hold()
	r.dial().send(reads...)
	eventually(t, "all are let in or refused", func() bool { return r.backend.heldCalls()+int(r.Stats().Refused) == users })
	r.backend.locked(func() { r.backend.holding, r.backend.far = false, true })
	r.dial().play("GET cart -> nil")
	if r.backend.release() == users {
		t.Error("no read of the disk was refused")
	}
}
