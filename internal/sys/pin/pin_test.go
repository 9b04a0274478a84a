package pin

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// A process is a system without a kernel. Those on one machine share their claims.
type process struct {
	cores    []int
	confined map[int][]int // by thread
	claims   map[int]bool
	pinning  func() // or nil
}

type closer func()

func (c closer) Close() error {
	c()
	return nil
}

func (p *process) allowed() []int { return slices.Clone(p.cores) }
func (p *process) threads() []int { return slices.Collect(maps.Keys(p.confined)) }

func (p *process) confine(thread int, cores []int) {
	if pinning := p.pinning; pinning != nil && len(cores) == 1 {
		p.pinning = nil
		pinning()
	}
	p.confined[thread] = slices.Clone(cores)
}

func (p *process) claim(core int) (io.Closer, bool) {
	if p.claims[core] {
		return nil, false
	}
	p.claims[core] = true
	return closer(func() { delete(p.claims, core) }), true
}

func newProcess(claims map[int]bool, threads int, cores ...int) *process {
	p := &process{cores: cores, confined: map[int][]int{}, claims: claims}
	for thread := range threads {
		p.confine(1+thread, cores)
	}
	return p
}

func TestEachPinHasOneThreadAndAllOthersKeepOffItsCore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	all := []int{0, 1, 2, 3, 4, 5, 6, 7}
	p := newProcess(map[int]bool{}, 6, all...)
	s, pins := Set{system: p}, []*Pin{{}, {}, {}}
	for step := range 3000 {
		wanted := pins[:random.IntN(len(pins)+1)]
		if random.IntN(10) == 0 { // as by taskset -a
			p.cores = all[random.IntN(len(all)):]
			for thread := range p.confined {
				p.confine(thread, p.cores)
			}
		}
		if held := s.Hold(wanted...); held != min(len(wanted), len(p.cores)/2) || held != len(p.claims) {
			t.Fatalf("step %d: %d of %d pins have cores, of %v, with claims %v", step, held, len(wanted), p.cores, p.claims)
		}
		owners, shared := map[int]int{}, p.allowed()
		for range 1 + random.IntN(3) { // the goroutines change threads, and may take each other's
			clear(owners)
			for i, thread := range random.Perm(6)[:len(s.pins)] {
				s.follow(pins[i], 1+thread)
				owners[1+thread] = pins[i].core
				shared = slices.DeleteFunc(shared, func(core int) bool { return core == pins[i].core })
			}
		}
		if born := 7 + random.IntN(3); step%2 == 0 {
			p.confine(born, p.confined[1+random.IntN(6)])
			s.resweep()
		}
		for thread, cores := range p.confined {
			if core, pinned := owners[thread]; pinned && !slices.Equal(cores, []int{core}) || !pinned && !slices.Equal(cores, shared) {
				t.Fatalf("step %d: thread %d is on %v, with pins %v among %v", step, thread, cores, owners, p.cores)
			}
		}
	}
}

func TestAThreadThatIsBornAsPinsEndIsFreedToo(t *testing.T) {
	p := newProcess(map[int]bool{}, 3, 0, 1)
	s := Set{system: p}
	s.Hold(new(Pin))
	s.Hold()
	p.confine(4, []int{1})
	if s.Hold(); !slices.Equal(p.confined[4], p.cores) {
		t.Errorf("it is left on %v", p.confined[4])
	}
}

func TestAPinCanEndWhileItsThreadMovesToItsCore(t *testing.T) {
	p := newProcess(map[int]bool{}, 3, 0, 1, 2)
	s, pin := Set{system: p}, new(Pin)
	s.Hold(pin)
	p.pinning = func() { s.Hold() }
	if s.follow(pin, 1); !slices.Equal(p.confined[1], p.cores) {
		t.Errorf("the thread is left on %v", p.confined[1])
	}
}

func TestProcessesOnOneMachineShareNoCore(t *testing.T) {
	claims, held := map[int]bool{}, 0
	for range 3 {
		s := Set{system: newProcess(claims, 3, 0, 1, 2, 3, 4)}
		held += s.Hold(new(Pin), new(Pin))
	}
	if held != 5 || len(claims) != 5 {
		t.Errorf("%d pins are on %v", held, claims)
	}
}

// spansHeld runs a judge on a machine whose waits depend on its verdicts.
func spansHeld(j *Judge, spans int, busy bool, taken, without, with float64) (held int) {
	for range spans {
		waits := without
		if j.holding {
			waits = with
		}
		if j.Note(busy, taken, waits) {
			held++
		}
	}
	return held
}

func TestPinsAreKeptOnlyWhereTheyHelp(t *testing.T) {
	for _, c := range []struct {
		name                 string
		busy                 bool
		taken, without, with float64
		least, most          int
	}{
		{"they help", true, 0.4, 0.3, 0.2, 1000, 1000},
		{"they help, though much waiting is left", true, 0.4, 2, 1, 1000, 1000},
		{"they harm", true, 0.4, 0.1, 0.2, 2, 45},
		{"nothing waits", true, 0.4, 0.01, 0, 0, 0},
		{"the machine is full", true, 0.9, 1, 0.1, 0, 0},
		{"the process is idle", false, 0.1, 1, 0.1, 0, 0},
	} {
		if held := spansHeld(new(Judge), 1000, c.busy, c.taken, c.without, c.with); held < c.least || held > c.most {
			t.Errorf("%s: they were held for %d spans", c.name, held)
		}
	}
}

func TestPinsOutlastABurstButNotAnIntruderNorAFullMachine(t *testing.T) {
	var j Judge
	spansHeld(&j, 10, true, 0.3, 0.2, 0.1)
	if held := spansHeld(&j, 10, true, 0.7, 0.6, 0.4); held != 10 {
		t.Errorf("they were held for %d spans of a burst", held)
	}
	if held := spansHeld(&j, 2, true, 0.3, 0.2, 0.9); held != 1 {
		t.Errorf("they were held for %d spans beside an intruder", held)
	}
	if spansHeld(&j, 10, true, 0.3, 0.2, 0.1); !j.holding || j.Note(true, 0.3, 3) {
		t.Error("they did not come back, or stayed for a second span of starvation")
	}
	if spansHeld(&j, 10, true, 0.3, 0.2, 0.1); !j.holding || j.Note(true, 0.9, 0.1) {
		t.Error("they did not come back, or stayed on a full machine")
	}
}
