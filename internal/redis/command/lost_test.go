package command

import (
	"strings"
	"testing"
)

// Nothing will mend such a field, so its transaction must not fail as if the store were damaged.
func TestALostFieldOfALargeHashIsAnError(t *testing.T) {
	h, author := newHome(t), newHome(t)
	for replica, letter := range map[*home]string{h: "a", author: "b"} {
		replica.fill("hset", "cart", 500)
		replica.do("hset cart field " + strings.Repeat(letter, 200))
	}
	author.do("hset cart field " + strings.Repeat("b", 200) + "socks")
	if err := h.shard.Apply(author.effects); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"hget cart field", "hgetall cart", "hset cart field new", "hdel cart field"} {
		h.check(text, "-"+string(errDamaged))
	}
	h.check("hget cart m7", "$1 7")
	h.check("del cart", ":1")
}
