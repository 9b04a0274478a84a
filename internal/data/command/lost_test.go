package command

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// misfitHome has a hash with a patch that does not fit, beside some other fields.
func misfitHome(t *testing.T, others int) *home {
	h, author := newHome(t), newHome(t)
	for replica, letter := range map[*home]string{h: "a", author: "b"} {
		replica.fill("hset", "cart", others)
		replica.do("hset cart field " + strings.Repeat(letter, 200))
	}
	author.do("hset cart field " + strings.Repeat("b", 200) + "socks")
	if err := h.shard.Apply(author.effects); err != nil {
		t.Fatal(err)
	}
	return h
}

// Other replicas may have the value, so nobody may be told to delete it.
func TestAValueIsNotLostUntilTheRegionsAgreeThatItIs(t *testing.T) {
	for _, others := range []int{0, 500} {
		h := misfitHome(t, others)
		h.shard.Begin(&h.tx, h.slot)
		reply, _ := h.runner.Run(program(Single, "hget cart field"), &h.tx, h.env, nil)
		if err := h.tx.End(); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("beside %d fields, a read gives %q, %v", others, reply, err)
		}
	}
}

// Nothing will mend such a field, so its transaction must not fail as if the store were damaged.
func TestALostFieldOfALargeHashIsAnError(t *testing.T) {
	h := misfitHome(t, 500)
	all := h.shard.Snapshot()
	defer all.Close()
	if _, err := all.Digest(); err != nil {
		t.Fatal(err)
	}
	h.shard.Excuse(all.Misfits())
	for _, text := range []string{"hget cart field", "hgetall cart", "hset cart field new", "hdel cart field"} {
		h.check(text, "-"+string(engine.ErrDamaged))
	}
	h.check("hget cart m7", "$1 7")
	h.check("del cart", ":1")
}

// dropEntries deletes every so many of the entries that hold members, as a copy of damaged data may.
func (h *home) dropEntries(stride int) {
	h.env.Seed++
	h.pending.Begin(&h.tx, h.slot)
	var keys [][]byte
	h.tx.Scan(store.Members, nil, nil, func(key, _ []byte) bool { keys = append(keys, slices.Clone(key)); return true })
	for i := 0; i < len(keys); i += stride {
		h.tx.Delete(store.Members, keys[i])
	}
	effects := h.pending.Commit(&h.tx, h.env.Seed, nil)
	if err := errors.Join(h.tx.End(), h.shard.Apply(effects)); err != nil {
		h.Fatal(err)
	}
	h.pending.Release(h.env.Seed)
}

func TestACollectionThatLacksMembersReadsAsDamaged(t *testing.T) {
	for fill, c := range map[string]struct{ whole, partial string }{
		"hset":  {"hgetall k;hkeys k;hvals k;hrandfield k 1000 withvalues;hrandfield k -1000", "hrandfield k;hrandfield k 3;hrandfield k -3"},
		"sadd":  {"smembers k;spop k 1000;spop k 500;srandmember k 1000;sunion k;sdiff k;sinterstore to k;zunion 1 k", "spop k;spop k 3"},
		"rpush": {"lrange k 0 -1;lpop k 1000;rpop k 1000;lmpop 1 k left count 1000", ""},
		"zadd":  {"zrange k 0 -1;zpopmin k 1000;zmpop 1 k max count 1000;zrandmember k 1000;zunion 1 k", ""},
	} {
		for _, stride := range []int{1, 2} {
			h := newHome(t)
			h.fill(fill, "k", 1000)
			h.dropEntries(stride)
			for text := range strings.SplitSeq(c.whole, ";") {
				h.check(text, "-"+string(engine.ErrDamaged))
			}
			for _, text := range strings.FieldsFunc(c.partial, func(r rune) bool { return r == ';' }) {
				if h.do(text); stride == 1 { // it may do with what is left, if anything is
					h.check(text, "-"+string(engine.ErrDamaged))
				}
			}
			h.check("del k", ":1")
		}
	}
}
