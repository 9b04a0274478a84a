package group

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// proposeAndEvict commits an entry, calls between, and then commits enough to push it out of the cache.
// It reports whether its buffer has gone back to the pool.
func (t *trio) proposeAndEvict(between func(e raftpb.Entry)) (recycled func() bool) {
	content := []byte("an entry")
	data := pool.Clone(content)
	t[0].Propose(data)
	t.pass(time.Millisecond)
	between(t[0].log.entry(t[0].Last().Index))
	for range 3 {
		t[0].Propose(make([]byte, t[0].batchBytes))
		t.pass(time.Millisecond)
	}
	return func() bool { return !bytes.Equal(data, content) }
}

func TestAnEntryThatIsReadBackOutlastsItsBuffer(t *testing.T) {
	group := newTrio(t)
	var links []link
	recycled := group.proposeAndEvict(func(e raftpb.Entry) { links = append(links, group[0].log.linkTo(Index(e.Index))) })
	if got := group[0].log.load(links)[0].Data; !recycled() || string(got) != "an entry" {
		t.Errorf("recycled: %v, and read back as %q", recycled(), got)
	}
}

func TestAnAppendThatIsHeldBackKeepsItsBuffer(t *testing.T) {
	group := newTrio(t)
	leader, laggard := group[0], &peer{id: 4}
	recycled := group.proposeAndEvict(func(e raftpb.Entry) {
		laggard.held.Entries = []raftpb.Entry{e}
		leader.leader.peers = append(leader.leader.peers, laggard)
	})
	if recycled() {
		t.Error("the append would carry other bytes")
	}
	leader.leader.peers = slices.DeleteFunc(leader.leader.peers, func(p *peer) bool { return p == laggard })
	if leader.Advance(); !recycled() {
		t.Error("the buffer is never given back")
	}
}
