package cluster

import (
	"fmt"
	"strings"
	"testing"
)

// expectKeys waits for a count, and fails on any other. One that is refused is asked for again.
func (w world) expectKeys(at string, keys, expiring int) {
	want := fmt.Sprintf("# Keyspace\r\ndb0:keys=%d,expires=%d,avg_ttl=0\r\n", keys, expiring)
	if keys == 0 {
		want = "# Keyspace\r\n"
	}
	w.eventually("a count of keys", func() error {
		section, err := w.at(at).Info(w.Context(), "keyspace").Result()
		if err != nil {
			return err
		}
		size, err := w.at(at).DBSize(w.Context()).Result()
		if err == nil && (section != want || size != int64(keys)) {
			w.Fatalf("%s has %q and a DBSIZE of %d, want %q", at, section, size, want)
		}
		return err
	})
}

func TestKeysAreCounted(t *testing.T) {
	w := start(t)
	w.expectKeys(usWest, 0, 0) // the directory's own keys are not among them
	keys := newKeys(usWest)
	n, each := len(keys), func(words ...any) {
		for _, key := range keys {
			w.eventually("a write", func() error {
				return w.do(usWest, append([]any{words[0], key + words[1].(string)}, words[2:]...)...).Err()
			})
		}
	}
	each("SET", "order", strings.Repeat("x", 1000))
	each("SET", "session", 1, "EX", 3600)
	each("SADD", "tags", "a", "b")
	w.expectKeys(usWest, 3*n, n)
	each("PERSIST", "session")
	each("SREM", "tags", "a", "b")
	each("SET", "order", "shipped")
	w.expectKeys(usWest, 2*n, 0)

	each("SET", "lock", 1, "PX", 100)
	w.eventually("expired keys to leave the count, though nobody reads them", func() error {
		size, err := w.at(usWest).DBSize(w.Context()).Result()
		if err == nil && size != int64(2*n) {
			err = fmt.Errorf("DBSIZE is %d, want %d", size, 2*n)
		}
		return err
	})

	leader := w.leaderOf(usWest, keys[0])
	other := w.followersOf(usWest, leader)[0]
	w.fault("kill", leader)
	w.expectKeys(other, 2*n, 0)
}
