package lane

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// appliedState returns a cell that has applied entries of some epochs, and kept none in memory.
func appliedState(t *testing.T, epochs ...Epoch) *State {
	s, _ := stateWith(t, final(batch(epochs[len(epochs)-1], Point{}, epochs...)))
	for range epochs {
		s.Next(0)
	}
	return s
}

func TestALeaderIsRebuiltOnlyFromItsOwnHistory(t *testing.T) {
	for name, c := range map[string]struct {
		change func(own, source *State)
		want   bool
	}{
		"a source that is ahead":       {func(_, _ *State) {}, true},
		"one that was declared lost":   {func(own, _ *State) { own.lineages[0].Losses++ }, false},
		"one that has recovered since": {func(own, _ *State) { own.lineages[0].RecoveryGeneration++ }, false},
		"one that has missed an order": {func(own, _ *State) { own.rollback++ }, false},
		"one that has given it up":     {func(own, source *State) { source.lineages[own.Region].Losses++ }, false},
		"one with other final entries": {func(_, source *State) { source.Logs = appliedState(t, second, second).Logs }, false},
		"one that its own log outranks": {func(own, _ *State) {
			expectAccepted(t, own, batch(third, own.Logs[0].Last(), third), true)
		}, false},
	} {
		own, source := appliedState(t, first), appliedState(t, first, first)
		source.Region = 0
		if c.change(own, source); own.Accepts(source.SummaryWithLineages()) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAnOlderCopyNeedsEveryEntrySince(t *testing.T) {
	own, source := appliedState(t, first, first, first), appliedState(t, first)
	if own.ContinueFrom(func(Source) []wire.Value { return nil }, source.Summary()) {
		t.Fatal("the copy was taken without the entries")
	}
	summary := source.Summary()
	if !own.ContinueFrom(func(Source) []wire.Value { return []wire.Value{batch(first, Point{}, first, first, first)} }, summary) {
		t.Fatal("the copy was refused")
	}
	own.Loaded(summary)
	if log := &own.Logs[0]; log.Applied != 1 || log.Final != 3 || log.cached(2) == nil {
		t.Errorf("the log has %v", log)
	}
}
