package remains

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

func TestTextIsFoundInACompressedEntry(t *testing.T) {
	var p sequencer.Payload
	for i := range 50 {
		p.Effects = fmt.Appendf(p.Effects, "the secret is %d.", i*7919)
	}
	const text = "the secret is 79190."
	file := new(wire.Codec).Append(wire.Newest, []byte("what came before"), &p)
	if bytes.Contains(file, []byte(text)) {
		t.Fatal("the entry is not compressed")
	} else if !has(file, text) || has(file, "the secret is 79191.") {
		t.Error("the search is wrong")
	}
}
