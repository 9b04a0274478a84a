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
			for _, withheld := range []Percent{0, 15, 30, 75} {
				for _, stalled := range []Percent{1, 5, 15} {
					p := Processors{Usage: usage, Withheld: withheld, PeakWithheld: withheld, Stalled: stalled, PeakStalled: stalled}
					loads = append(loads, Load{Surplus: surplus, Processors: p})
				}
			}
		}
	}
	moves := 0
	for _, from := range loads {
		for _, to := range loads {
			for share := Percent(0); share <= from.Usage; share += 5 {
				m := Move{From: from, To: to, Share: share}
				for cost := Percent(0); cost <= share && (m.Spreads() || m.Relieves() || m.Escapes() || m.Quiets()); cost += 5 {
					moves++
					back := Move{From: to, To: from, Share: cost}
					back.From.Surplus, back.From.Usage = to.Surplus+1, to.Usage+cost
					back.To.Surplus, back.To.Usage = from.Surplus-1, from.Usage-cost
					if back.Spreads() || back.Relieves() || back.Escapes() || back.Quiets() || back.Restores() {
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
	now, own := time.Hour, Processors{Usage: 80}
	for end := now + 2*settleTime; now < end; now += time.Millisecond {
		busy.Count(3, now)
		quiet.Count(1, now)
		busy.Note(true, false, now)
		quiet.Note(true, false, now)
		follower.Note(false, true, now)
	}
	if m := busy.MoveTo(Load{}, own, now); m.Share != 60 || m.From != (Load{Surplus: 1, Processors: own}) {
		t.Errorf("with two leads: %+v", m)
	}
	busy.Note(false, false, now)
	if m := quiet.MoveTo(Load{}, own, now); m.Share != 80 || m.From != (Load{Processors: own, Changing: true}) {
		t.Errorf("with one: %+v", m)
	}
	if !busy.TakeTurn(now) || quiet.TakeTurn(now+moveInterval-1) || !quiet.TakeTurn(now+moveInterval) {
		t.Error("moves do not take turns")
	}
}

func TestALackOfLeadsSurvivesTheWire(t *testing.T) {
	sent, got := Load{-3, Processors{140.25, 90, 30, 40, 5, 7.5, true, 12.5, false}, true, true, true}, Load{}
	c := wire.Newest.Decoder(wire.Newest.Append(nil, &sent))
	if got.Code(&c); got != sent {
		t.Errorf("got %+v", got)
	}
}

// One thread of 32 is all that the giver can use.
func TestASaturatedNodeIsHotAtAnyUsage(t *testing.T) {
	const thread = 100.0 / 32
	for name, c := range map[string]struct {
		to       Processors
		share    Percent
		relieves bool
	}{
		"to a node with room":      {Processors{Usage: thread / 2}, thread / 4, true},
		"to one that is as busy":   {Processors{Usage: thread * 0.8}, thread / 4, false},
		"to a starved one":         {Processors{Usage: thread / 2, Withheld: 50, Taken: 60}, thread / 4, true},
		"to a crowded machine":     {Processors{Usage: thread / 2, Taken: 90}, thread / 4, false},
		"a load that would follow": {Processors{}, thread, false},
	} {
		m := Move{From: Load{Processors: Processors{Usage: thread, Saturated: true, Trouble: lastingTrouble}}, To: Load{Processors: c.to}, Share: c.share}
		if m.Relieves() != c.relieves {
			t.Errorf("%s: it moves is %v", name, !c.relieves)
		}
	}
}

// Each of the giver's four leads takes a tenth of a machine. A taker gets two at most, as each node is planned to have three.
func TestOnlyAsManyLeadsEscapeAsThereIsRoomFor(t *testing.T) {
	for taken, want := range map[Percent]int{10: 2, 62: 1, 72: 0} {
		m := Move{From: Load{Processors: Processors{Usage: 40, Withheld: 40}}, To: Load{Processors: Processors{Usage: 40, Taken: taken}}, Share: 10, Planned: 3}
		cold := m
		if cold.To.Changing = true; cold.Escapes() {
			t.Error("a lead goes to a member that is cold, or has just taken one")
		}
		for m.To.Surplus < 4 && m.Escapes() {
			m.From.Surplus, m.To.Surplus, m.To.Taken = m.From.Surplus-1, m.To.Surplus+1, m.To.Taken+10
			m.Share = m.From.Usage / Percent(4+m.From.Surplus)
		}
		if m.To.Surplus != want {
			t.Errorf("a machine with %v%% taken gets %d", taken, m.To.Surplus)
		}
	}
}

func TestNoLeadSpreadsToAMachineThatIsAsCrowded(t *testing.T) {
	for taken, want := range map[Percent]bool{50: true, 90: true, 99: false} {
		m := Move{From: Load{Surplus: 8, Processors: Processors{Usage: 4, Taken: 100}}, To: Load{Processors: Processors{Usage: 3, Taken: taken}}}
		if m.Spreads() != want {
			t.Errorf("with %v%% taken, it spreads is %v", taken, !want)
		}
	}
}

func TestNoLeadGoesToANodeThatIsInTroubleAsOften(t *testing.T) {
	for trouble, want := range map[Percent]bool{0: true, 20: true, 40: false} {
		m := Move{From: Load{Processors: Processors{Usage: 50, Saturated: true, Trouble: 50}}, To: Load{Processors: Processors{Usage: 30, Trouble: trouble}}, Share: 10}
		if m.Relieves() != want {
			t.Errorf("to one in trouble for %v%% of the time, it moves is %v", trouble, !want)
		}
	}
}

func TestASaturatedHolderDoesNotWaitForThePlannedNodeToRest(t *testing.T) {
	for name, c := range map[string]struct {
		holder, planned Processors
		restores        bool
	}{
		"the holder has room":             {Processors{Usage: 40}, Processors{Usage: 30}, false},
		"it has none":                     {Processors{Usage: 50, Saturated: true, Trouble: 5}, Processors{Usage: 30, Trouble: 10}, true},
		"neither has":                     {Processors{Usage: 50, Saturated: true, Trouble: 5}, Processors{Usage: 30, Saturated: true}, false},
		"the planned one fared far worse": {Processors{Usage: 50, Saturated: true, Trouble: 5}, Processors{Usage: 30, Trouble: 60}, false},
	} {
		m := Move{From: Load{Surplus: 1, Processors: c.holder}, To: Load{Surplus: -1, Processors: c.planned, Resting: true}, Share: 10}
		if m.Restores() != c.restores {
			t.Errorf("%s: it goes back is %v", name, !c.restores)
		}
	}
}

func TestAStoppedNodesLeadsFillAMemberNoFurtherThanItHasRoom(t *testing.T) {
	m := Move{To: Load{Processors: Processors{Taken: 60}}, Share: 10}
	for m.To.Surplus < 4 && m.Shelters() {
		m.To.Surplus, m.To.Changing = m.To.Surplus+1, true
	}
	if m.To.Surplus != 2 {
		t.Errorf("it took %d", m.To.Surplus)
	}
}

// The giver's machine is slow or robbed, so that it is full while its node uses no more than the others do.
func TestAFullMachineOffloadsToAnyThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		to       Processors
		share    Percent
		offloads bool
	}{
		"to one that uses as much":     {Processors{Usage: 40, Taken: 68}, 10, true},
		"to one that is often starved": {Processors{Usage: 15, Taken: 50, Withheld: 40, Trouble: 90}, 10, true},
		"to one that is nearly full":   {Processors{Usage: 40, Taken: 80}, 10, false},
		"to a saturated one":           {Processors{Usage: 40, Taken: 68, Saturated: true}, 10, false},
		"a load that would follow":     {Processors{Usage: 10, Taken: 20}, 35, false},
	} {
		m := Move{From: Load{Processors: Processors{Usage: 40, Taken: 85, Saturated: true, Trouble: 20}}, To: Load{Surplus: 2, Processors: c.to}, Share: c.share, Planned: 4}
		if m.Offloads() != c.offloads {
			t.Errorf("%s: it moves is %v", name, !c.offloads)
		}
	}
}

// The figures are the best and worst spans of a holder and a planned node, as real or simulated processes gave them.
func TestALeadGoesBackUnlessItsNodeStallsInEverySpan(t *testing.T) {
	for stalls, want := range map[[4]Percent]bool{{0, 10, 0, 22}: true, {6, 11, 5, 26}: true, {3, 6, 0, 15}: true, {3, 14, 13, 20}: false, {1, 3, 4, 25}: false, {5, 6, 10, 17}: false} {
		var m Move
		m.From.Stalled, m.From.PeakStalled, m.To.Stalled, m.To.PeakStalled = stalls[0], stalls[1], stalls[2], stalls[3]
		if m.Restores() != want {
			t.Errorf("with stalls of %v, whether it goes back is %v", stalls, !want)
		}
	}
}

// A dead node's heirs would otherwise count such leads as about to go back, and so keep its leads to themselves.
func TestALeadGoesBackToANodeWithASurplusOnlyIfThatEvensThemOut(t *testing.T) {
	for surpluses, want := range map[[2]int]bool{{1, 0}: true, {0, 0}: true, {1, 1}: false, {2, 1}: false, {3, 1}: true, {3, 2}: false} {
		if m := (Move{From: Load{Surplus: surpluses[0]}, To: Load{Surplus: surpluses[1]}}); m.Restores() != want {
			t.Errorf("with surpluses of %v, whether it goes back is %v", surpluses, !want)
		}
	}
}
