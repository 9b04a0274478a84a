package sequencer

import (
	"bytes"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

func (r *rig) installFeed() {
	m := r.request(call.Write, "install here/feeds")
	m.Request.Program = command.RelayProgram(event.Install, event.Encode(&event.Catalog{Version: 1, Feeds: []event.Feed{{ID: 1, Patterns: [][]byte{[]byte("*")}}}}))
	r.run(m)
}

func TestADraftThatStraddlesAFeedsCreationIsLogged(t *testing.T) {
	r := newRig(t)
	r.write(expensivePush)
	r.installFeed()
	r.work()
	if r.expect("$0", ":6000"); !bytes.Contains(r.confirm().Events, []byte("{here/u}l")) {
		t.Error("the feed has missed the write")
	}
}

func TestAPartitionThatHasMovedHereWaitsForItsFeeds(t *testing.T) {
	r, name := newRig(t), []byte("there/u")
	header := partition.Header{Moves: 1}
	r.s.begin(partition.Slot(name), nil)
	r.s.putHeader(name, header)
	r.s.commit(name, partition.Hash(name), &header)
	r.s.endedCold()

	r.newestFeed = 1
	m := r.request(call.Write, "INCR there/u")
	m.Moves = header.Moves
	r.run(m)
	r.installFeed()
	r.pass(2 * tick)
	if r.expect("$0", ":1"); !bytes.Contains(r.confirm().Events, name) {
		t.Error("the feed has missed the write")
	}
}
