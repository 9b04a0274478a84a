package partition

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

var cluster = &topology.Cluster{Regions: []string{"us-west", "us-east", "eu-west"}}

func TestTagsAreRedisClusters(t *testing.T) {
	for key, want := range map[string]string{
		"":              "",
		"plain":         "plain",
		"cart:{u42}":    "u42",
		"{u42}:{u43}":   "u42",
		"a{{u42}}b":     "{u42",
		"}a{u42}":       "u42",
		"empty{}{u42}":  "empty{}{u42}",
		"unclosed{u42":  "unclosed{u42",
		"{eu-west/u42}": "eu-west/u42",
	} {
		if got := string(Of([]byte(key))); got != want {
			t.Errorf("%q is in partition %q, want %q", key, got, want)
		}
	}
}

func TestSlotsAreRedisClusters(t *testing.T) {
	for key, want := range map[string]topology.Slot{
		"":              0,
		"123456789":     0x31C3, // the check value of CRC-16/XMODEM
		"foo":           12182,
		"bar":           5061,
		"somekey":       11058,
		"foo{hash_tag}": 2515,
	} {
		if got := Slot(Of([]byte(key))); got != want {
			t.Errorf("%q is in slot %d, want %d", key, got, want)
		}
	}
}

// Another hash would give the partitions without a header other homes.
func TestHashIsStable(t *testing.T) {
	if got := Hash([]byte("a")); got != 0xd24ec4f1a98c6e5b {
		t.Errorf("got %#x", got)
	}
}

func TestFirstHome(t *testing.T) {
	const hash = 4
	for name, want := range map[string]Header{
		"eu-west/u42":   {Lane: 2, Chosen: true},
		"us-west/a/b":   {Lane: 0, Chosen: true},
		"eu-west":       {Lane: 1},
		"eu-west-2/u42": {Lane: 1},
		"/eu-west/u42":  {Lane: 1},
	} {
		if got := First(cluster, []byte(name), hash); got != want {
			t.Errorf("%q starts as %+v, want %+v", name, got, want)
		}
	}
}

func TestNoKeyIsInAReservedPartition(t *testing.T) {
	name := Reserved("eu-west")
	if key := append(Reserved("eu-west"), "record"...); !Hidden(ReservedSlot, key) || Slot(Of(key)) == ReservedSlot {
		t.Errorf("a client could reach %q", key)
	}
	for _, key := range []string{string(name), "{" + string(name) + "}"} {
		if string(Of([]byte(key))) == string(name) {
			t.Errorf("%q is in the reserved partition", key)
		}
	}
	if Hidden(ReservedSlot, nil) {
		t.Error("a client's key in the reserved slot is hidden")
	}
}

func TestEpochGrowsWithEachMove(t *testing.T) {
	before, after := Header{Moves: 1}, Header{Moves: 2}
	if before.Epoch(^lanepos.Epoch(0)) >= after.Epoch(8) || after.Epoch(8) >= after.Epoch(17) {
		t.Error("a move or a takeover did not raise the epoch")
	}
	if after.Epoch(1<<32+8) < after.Epoch(1<<32-8) {
		t.Error("the epoch fell as its lane's outgrew 32 bits")
	}
}

func FuzzHeader(f *testing.F) {
	want := Header{Lane: 2, Moves: 300, Pinned: true, From: 1, At: 1 << 40, Chosen: true}
	stored := wire.Append(nil, &want)
	if got, err := DecodeHeader(stored); err != nil || got != want {
		f.Fatalf("%+v came back as %+v (%v)", want, got, err)
	}
	f.Add(stored)
	f.Fuzz(func(t *testing.T, stored []byte) {
		if first, err := DecodeHeader(stored); err == nil {
			if second, err := DecodeHeader(wire.Append(nil, &first)); err != nil || second != first {
				t.Fatalf("%+v came back as %+v (%v)", first, second, err)
			}
		}
	})
}
