package once

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestALargeOutcomeIsReadAlone(t *testing.T) {
	k, reply := newKeeper(t), make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reply)
	var pairs [][]byte
	for i := range 20 {
		pairs = append(pairs, fmt.Append(nil, i), k.outcome(reply))
	}
	k.save(false, true, pairs...)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	stored, err := k.set.Get(pairs[0])
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc - before.TotalAlloc); err != nil || !bytes.Equal(stored, pairs[1]) || took > 4*len(reply) {
		t.Errorf("read %d bytes with %d of memory (%v)", len(stored), took, err)
	}
}
