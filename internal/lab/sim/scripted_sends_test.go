package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/market"
)

// scriptCall returns a MULTI with a script. Its reads use up a brief run, so the real clock has no say in where the script runs.
func scriptCall(key, source string) *call.Call {
	c := callOf(call.Write, key, append([]string{"EXISTS"}, slices.Repeat([]string{key}, 130)...), []string{"EVAL", source, "1", key})
	c.Program.Mode = command.Multi
	return c
}

// scriptFor makes a transfer by a script, which now and then fails part of the way.
func (b *bazaar) scriptFor(t market.Transfer) *call.Call {
	var lines []string
	for _, words := range t.Commands {
		lines = append(lines, "redis.call('"+strings.Join(words, "', '")+"')")
	}
	if line := &lines[b.random.IntN(len(lines))]; b.chance(0.3) {
		*line = pick(b.random, "error() "+*line, strings.Replace(strings.Replace(*line, "call", "pcall", 1), ")", ", nil)", 1))
	}
	return scriptCall(t.From, strings.Join(lines, " "))
}

func TestScriptsPayAllOrNothingThroughFaults(t *testing.T) {
	t.Parallel()
	l := twoShardLayout()
	l.keptSegments = 1 << 20
	playOn(t, l, scriptSeeds, func(w *world) {
		w.line.delay = func() time.Duration { return w.between(0, 300*millisecond) }
		b := w.openBazaar(50 * millisecond)
		b.scripted = true
		b.createFeed()
		for range 3 {
			w.run(2 * second)
			restart := w.kill(w.nodesIn(w.anyRegion())...)
			w.run(w.between(0, 3*second))
			restart()
			w.await(recoveryTime, w.unsettled)
		}
		b.close()
	})
}
