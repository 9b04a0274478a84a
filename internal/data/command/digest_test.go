package command

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// Digests are stored, so they must never change.
func TestADigestIsTheHashOfAllTheWords(t *testing.T) {
	for size := range 400 {
		value := strings.Repeat("V", size) + "v"
		var text []byte
		for _, words := range [][]string{{"mset", "a", value, "b", value}, {"get", "a"}} {
			text = binary.AppendUvarint(text, uint64(len(words)))
			for _, word := range words {
				text = layout.AppendField(text, []byte(word))
			}
		}
		if new(Runner).digest(program(Atomic, "MSET a "+value+" b "+value+";Get a")) != xxhash.Sum64(text) {
			t.Fatalf("it differs for values of %d bytes", len(value))
		}
	}
}
