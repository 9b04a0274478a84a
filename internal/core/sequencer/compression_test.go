package sequencer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func repetitive(size int) (text []byte) {
	for random := rand.New(rand.NewPCG(1, 2)); len(text) < size; {
		text = fmt.Appendf(text, `{"status":"placed","cents":%d}`, random.Int64())
	}
	return text[:size]
}

func TestEffectsAreCompressedWhereThatPaysAndTheFormatAllows(t *testing.T) {
	noise := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var codec wire.Codec
	var sent, received Payload // both are reused
	for _, c := range []struct {
		name    string
		effects []byte
		version wire.Version
		shrinks bool
	}{
		{"text", repetitive(5000), 6, true},
		{"beside the previous release", repetitive(5000), 5, false},
		{"noise", noise, 6, false},
		{"none", nil, 6, false},
		{"the shortest", repetitive(minCompressedBytes), 6, true},
		{"the longest", repetitive(maxCompressedBytes), 6, true},
		{"a large write", repetitive(maxCompressedBytes + 1), 6, false},
		{"zeros, which would pass for a small write", make([]byte, 5000), 6, false},
	} {
		sent.Reset()
		received.Reset()
		sent.Effects = bytes.Clone(c.effects)
		entry := codec.Append(c.version, nil, &sent)
		if err := codec.Decode(entry, nil, &received); err != nil || !bytes.Equal(received.Effects, c.effects) || !bytes.Equal(sent.Effects, c.effects) {
			t.Errorf("%s: the effects have changed: %v", c.name, err)
		} else if len(entry) < len(c.effects) != c.shrinks {
			t.Errorf("%s: %d bytes became %d", c.name, len(c.effects), len(entry))
		}
	}
}

func TestMalformedCompressedEffectsAreRefused(t *testing.T) {
	var codec wire.Codec
	entry := codec.Append(6, nil, &Payload{Effects: repetitive(5000)})
	at := bytes.Index(entry, binary.AppendUvarint(nil, 5000))
	if entry[at]++; codec.Decode(entry, nil, new(Payload)) == nil {
		t.Error("effects of the wrong length were accepted")
	}
	if effects := ExpandEffects(nil, binary.AppendUvarint(nil, 1<<31)); cap(effects) > 0 {
		t.Error("memory was taken for a length that nothing bears out")
	}
}

func TestAnEntrysSizeTellsNoWriterOfAnothersValue(t *testing.T) {
	sizeWith := func(guess string) int {
		return len(wire.Newest.Append(nil, &Payload{Effects: append(repetitive(5000), "ann's card 4929173650281947, a guess "+guess...)}))
	}
	knownbug.Expect(t, "limits-of-trust", func(t testing.TB) {
		if right, wrong := sizeWith("4929173650281947 and some more text"), sizeWith("8301562749035816 and some more text"); right < wrong {
			t.Errorf("a right guess makes %d bytes, and a wrong one %d", right, wrong)
		}
	})
}

func TestCompressionIsSeldomTriedOnNoiseAndResumesAfterIt(t *testing.T) {
	noise, text := make([]byte, 5000), repetitive(5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var p Payload
	shrinks := func(effects []byte) bool {
		p.Reset()
		p.Effects, p.buffer = effects, nil
		return len(wire.Newest.Append(nil, &p)) < len(effects)
	}
	tried, missed := 0, 0
	for range 400 {
		if shrinks(noise); p.buffer != nil {
			tried++
		}
	}
	for range 100 {
		if shrinks(noise); !shrinks(text) {
			missed++
		}
	}
	if tried > 60 || missed > 8 {
		t.Errorf("it was tried on %d of 400 entries of noise, and then missed %d of 100 of text", tried, missed)
	}
}
