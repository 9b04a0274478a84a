package command

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// scanAll scans the collection k to its end, and returns how many different words that gave.
func (h *home) scanAll(name string, between func(step int)) int {
	seen := map[string]bool{}
	for cursor, step := "0", 0; step == 0 || cursor != "0"; step++ {
		if step > 100 {
			h.Fatal("the scan does not end")
		}
		v := h.do(name + " k " + cursor + " count 50")
		cursor = string(v.Next().Bytes)
		for _, word := range texts(v.Next()) {
			seen[word] = true
		}
		between(step)
	}
	return len(seen)
}

func TestScanMissesNoMemberOfACollectionThatIsStoredAnew(t *testing.T) {
	const members = 500
	for _, c := range []struct {
		add, scan, rewrite string
		words              int
	}{
		{"sadd", "sscan", "sunionstore k k", members},
		{"zadd", "zscan", "zunionstore k 1 k", 2 * members},
		{"hset", "hscan", "copy k new; rename new k", 2 * members},
	} {
		h := newHome(t)
		h.fill(c.add, "k", members)
		if got := h.scanAll(c.scan, func(int) { h.expect(program(Atomic, c.rewrite), "*…") }); got != c.words {
			t.Errorf("beside %q, the scan gave %d words", c.rewrite, got)
		}
	}
}

// That is what happens to a collection from before format 5, when it is first stored anew.
func TestScanStartsAgainIfItsCollectionsOrderChanges(t *testing.T) {
	h := newHome(t)
	h.fill("sadd", "k", 500)
	if got := h.scanAll("sscan", func(step int) {
		if h.env.Cluster = fmt.Sprint(step); step == 4 {
			h.do("sunionstore k k")
		}
	}); got != 500 {
		t.Errorf("the scan gave %d members", got)
	}
}

func TestConfinedProgramTouchesOnlyItsPartition(t *testing.T) {
	h := newHome(t)
	h.env.Confined = true
	h.expect(program(Multi, "set {p}a 1; rename {p}a {q}a"), "-"+string(engine.ErrStrayKey))
	if len(h.effects) > 0 {
		t.Error("it wrote something")
	}
	h.expect(program(Multi, "set {p}a 1; rename {p}a p"), "*2 +OK +OK")
	h.env.Partition = partition.Reserved("west")
	h.check("set "+string(h.env.Partition)+"record 1", "+OK")
	h.check("set "+string(partition.Reserved("east"))+"record 1", "-"+string(engine.ErrStrayKey))
	h.check("set untagged 1", "-"+string(engine.ErrStrayKey))
}
