package cluster

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/noise"
)

func TestALargeWriteIsRefusedOnlyWhileItsLinksAreNarrow(t *testing.T) {
	w := start(t)
	key, photo := newKey(usWest), noise.Of("photo", 8<<20)
	w.underLoad(func() {
		for _, region := range w.othersThan(usWest) {
			w.fault("cap", usWest, region, "2MB")
		}
		for _, at := range []string{usWest, euWest} {
			w.eventually("a refusal that names the link", func() error {
				err := w.do(at, "SET", key, photo).Err()
				if err == nil || hasCode(err, "UNKNOWN") {
					t.Fatalf("a write that no link can carry was ordered, and got %v", err)
				} else if hasCode(err, "TRYAGAIN:") && strings.Contains(err.Error(), "too large for the link") {
					return nil
				}
				return err
			})
		}
		w.fault("heal", usWest)
		w.eventually("the write", func() error { return w.do(usWest, "SET", key, photo).Err() })
	})
	w.eventually("the far region to have it", func() error {
		length, err := w.do(euNorth, "STRLEN", key).Int()
		if err == nil && length != len(photo) {
			t.Fatalf("eu-north has %d bytes", length)
		}
		return err
	})
}
