package balance

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// The lead's true cost may be anything up to its share, and its next holder may overrate it too.
func TestNoRuleUndoesAnother(t *testing.T) {
	var loads []Load
	for surplus := -2; surplus <= 4; surplus++ {
		for usage := Percent(0); usage <= 100; usage += 5 {
			loads = append(loads, Load{Surplus: surplus, Usage: usage})
		}
	}
	moves := 0
	for _, from := range loads {
		for _, to := range loads {
			for share := Percent(0); share <= from.Usage; share += 5 {
				m := Move{From: from, To: to, Share: share}
				for cost := Percent(0); cost <= share && (m.Spreads() || m.Relieves()); cost += 5 {
					moves++
					back := Move{From: Load{Surplus: to.Surplus + 1, Usage: to.Usage + cost}, To: Load{Surplus: from.Surplus - 1, Usage: from.Usage - cost}, Share: cost}
					if back.Spreads() || back.Relieves() || back.Restores() {
						t.Fatalf("%+v is undone by %+v", m, back)
					}
				}
			}
		}
	}
	if moves == 0 {
		t.Fatal("nothing ever moves")
	}
}

func TestALedgerSharesUsageByCalls(t *testing.T) {
	var ledger Ledger
	busy, quiet, follower := ledger.Open(), ledger.Open(), ledger.Open()
	now := time.Hour
	for end := now + 2*settleTime; now < end; now += time.Millisecond {
		busy.Count(3, now)
		quiet.Count(1, now)
		busy.Note(true, false, now)
		quiet.Note(true, false, now)
		follower.Note(false, true, now)
	}
	if m := busy.MoveTo(Load{}, 80, now); m.Share != 60 || m.From != (Load{Surplus: 1, Usage: 80}) {
		t.Errorf("with two leads: %+v", m)
	}
	busy.Note(false, false, now)
	if m := quiet.MoveTo(Load{}, 80, now); m.Share != 80 || m.From != (Load{Usage: 80, Changing: true}) {
		t.Errorf("with one: %+v", m)
	}
	if !busy.TakeTurn(now) || quiet.TakeTurn(now+moveInterval-1) || !quiet.TakeTurn(now+moveInterval) {
		t.Error("moves do not take turns")
	}
}

func TestALackOfLeadsSurvivesTheWire(t *testing.T) {
	sent, got := Load{Surplus: -3, Usage: 140, Changing: true}, Load{}
	if err := wire.Decode(wire.Append(nil, &sent), &got); err != nil || got != sent {
		t.Errorf("got %+v, %v", got, err)
	}
}
