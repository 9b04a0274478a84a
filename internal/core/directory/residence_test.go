package directory

import "testing"

func TestAnOldHostIsToldFromOneThatTheNameIsComingTo(t *testing.T) {
	c := newCrowd(t, 3)
	peer, config := c.members[3].Directory, c.members[0].Config
	config.Self.PeerAddr = "old:1"
	config.Save = func(saved []byte) { config.Saved = saved }
	register := func(version uint64, address string, at ...*Directory) {
		r := peer.Record(0).clone()
		r.Version, r.node(1).PeerAddr = version, address
		for _, d := range at {
			d.adopt(r)
			d.Tick()
		}
	}
	expectLeft := func(what string, d *Directory, want bool) {
		t.Helper()
		if got := peer.HasLeft(1, d.Self.PeerAddr, d.Residence()); got != want {
			t.Errorf("%s: the name has left it: %v", what, got)
		}
	}

	old := New(config)
	register(5, "old:1", old, peer)
	register(6, "old:1", peer)
	expectLeft("a host that only lags", old, false)
	copied := config
	copied.Self.PeerAddr, copied.Save = "new:1", nil
	moved := New(copied)
	expectLeft("a new host with a copy of the folder", moved, false)
	register(7, "new:1", moved)
	expectLeft("a new host whose move the peer has missed", moved, false)

	register(7, "new:1", peer)
	expectLeft("the old host", New(config), true)
	register(8, "new:1", old, peer)
	expectLeft("the old host, after it has heard of the move", New(config), true)
	empty := config
	empty.Saved = nil
	expectLeft("the old host with an empty folder", New(empty), false)
}
