package command

import (
	"errors"
	"strings"
	"testing"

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
		h.check(text, "-"+string(errDamaged))
	}
	h.check("hget cart m7", "$1 7")
	h.check("del cart", ":1")
}
