package closing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

const longestHalt = HaltTime - 2*PollInterval

// A caller uses one connection as a library does.
type caller struct {
	*conn
	name string
	// shares says that it sends without awaiting replies, and sends again only what has none.
	shares bool
	// loads says that it sends only long pipelines.
	loads bool
	// blocks says that its pipelines end in a request that takes seconds.
	blocks bool
	// transactions, if set, is how long each of its takes, and it then has nothing else. It reads meanwhile.
	transactions time.Duration
	// These bound its pipelines' length, the halts inside one, and the pauses between two.
	longest     int
	halt, pause time.Duration

	pipeline []*request
	sent     int // of those
	before   int // replies
	repeats  int // of a request that was put off
	watching bool
	execAt   time.Duration
	nextAt   time.Duration
	keys     int
}

func (c *caller) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d) + 1))
}

func (c *caller) awaiting() bool { return c.answered() < c.before+len(c.pipeline) }

func (c *caller) act() error {
	const readTimeout, mostRepeats = time.Second, 16
	if c.withheld > 0 && c.sent == len(c.pipeline) && len(c.input) == 0 && c.now-max(c.heardAt, c.inputAt) > readTimeout {
		return errors.New("its read timed out, while the reply was withheld")
	}
	if c.now < c.nextAt {
		return nil
	}
	if c.sent == len(c.pipeline) && (c.shares || !c.awaiting()) {
		if c.plan(); c.repeats >= mostRepeats {
			return errors.New("it gave up on a request that was put off")
		}
	}
	for c.sent < len(c.pipeline) && c.now >= c.nextAt {
		c.send(c.pipeline[c.sent])
		if c.sent++; c.sent == len(c.pipeline) {
			c.nextAt = c.now + c.upTo(c.pause)
		} else if c.random.IntN(len(c.pipeline)) < 2 {
			c.nextAt = c.now + c.upTo(c.halt)
		}
	}
	return nil
}

// plan chooses the next pipeline.
func (c *caller) plan() {
	last := c.pipeline
	c.before, c.pipeline, c.sent = c.before+len(last), nil, 0
	add := func(text string) { c.pipeline = append(c.pipeline, &request{text: text}) }
	write := func(keys int) {
		for range keys {
			c.keys++
			add(fmt.Sprint("incr ", c.keys))
		}
	}
	refusedWatch := c.watching && last[0].wasPutOff
	switch again := slices.IndexFunc(last, func(r *request) bool { return r.wasPutOff }); {
	case again >= 0 && !refusedWatch:
		c.repeats++
		add(last[again].text)
		return
	case c.transactions > 0 && c.InTransaction && c.now < c.execAt:
		add("get k")
	case c.transactions > 0 && c.InTransaction:
		add("exec")
	case c.transactions > 0:
		add("watch k")
		c.execAt = c.now + c.transactions
	case c.blocks:
		write(1)
		c.pipeline = append(c.pipeline, &request{text: "blpop k", takes: c.upTo(4 * time.Second)})
	case c.loads:
		write(c.longest/2 + c.random.IntN(c.longest/2))
	case c.watching && !refusedWatch:
		add("incr k")
		add("exec")
	case c.random.IntN(5) == 0:
		add("watch k")
	case c.random.IntN(5) == 0:
		add("get k")
	default:
		write(1 + c.random.IntN(c.longest))
	}
	c.repeats, c.watching = 0, c.pipeline[0].text == "watch k"
}

// harm says what would go wrong if its library now closed the connection, or found it closed.
func (c *caller) harm() error {
	wrote := slices.ContainsFunc(c.pipeline, func(r *request) bool { return r.ran && r.text != "get k" && r.text != "watch k" })
	switch {
	case c.wasCut:
		return errors.New("it was cut off")
	case c.InTransaction:
		return errors.New("its transaction goes on without the WATCH")
	case wrote && c.awaiting() && !c.shares:
		return errors.New("it sends writes again that have run")
	case c.loads && c.awaiting() && len(c.pipeline) > 1 && c.now-c.stop.began < puttingOffTime:
		return errors.New("it sends a long pipeline again, one request at a time")
	}
	return nil
}

// stopAmid stops a node that has some callers, and returns how long that took.
func stopAmid(n *node, callers []*caller) (time.Duration, error) {
	stopAt := 3*time.Second + time.Duration(n.random.IntN(100))*PollInterval
	for n.now = tick; n.now-stopAt < PartingTime; n.now += tick {
		over := n.now >= stopAt && n.now%PollInterval == 0 && n.poll()
		for _, c := range callers {
			c.serve()
		}
		// redis-py may close all its connections when one has ended.
		closesAll := slices.ContainsFunc(callers, func(c *caller) bool { return c.ended && c.name == "redis-py" })
		for _, c := range callers {
			var err error
			if c.ended || closesAll && c.name == "redis-py" {
				err = c.harm()
			} else {
				err = c.act()
			}
			if err != nil {
				return 0, fmt.Errorf("%s, %v into the stop: %w", c.name, n.now-stopAt, err)
			}
		}
		if over {
			return n.now - stopAt, nil
		}
	}
	return 0, errors.New("the stop never ended")
}

func TestAStopHarmsNoStockClient(t *testing.T) {
	kinds := map[string]caller{
		"go-redis":         {name: "go-redis", longest: 20, halt: longestHalt, pause: time.Second},
		"busy go-redis":    {name: "go-redis", longest: 1},
		"ioredis":          {name: "ioredis", shares: true, longest: 5, pause: 50 * time.Millisecond},
		"redis-py":         {name: "redis-py", longest: 20, halt: 200 * time.Millisecond, pause: 300 * time.Millisecond},
		"redis-py's loads": {name: "redis-py", loads: true, longest: 1000, pause: time.Second},
	}
	for _, mix := range [][]string{
		{"go-redis"}, {"busy go-redis"}, {"ioredis"}, {"redis-py"}, {"redis-py's loads"},
		{"go-redis", "busy go-redis", "ioredis", "redis-py", "redis-py's loads"},
	} {
		var longest time.Duration
		for seed := range uint64(200) {
			n := &node{random: rand.New(rand.NewPCG(seed, 0))}
			callers := make([]*caller, 1+n.random.IntN(8))
			for i := range callers {
				c := kinds[mix[n.random.IntN(len(mix))]]
				c.conn, c.keys, callers[i] = n.dial(c.name, true), i<<32, &c
			}
			took, err := stopAmid(n, callers)
			if longest = max(longest, took); err != nil {
				t.Fatalf("%q, seed %d: %v", mix, seed, err)
			}
		}
		if t.Log(mix, longest); longest >= ServingTime {
			t.Errorf("%q: a stop took %v, and so refused requests", mix, longest)
		}
	}
}

// Each has callers that need one of the rules, and the time within which their stop must end.
func TestAStopEndsSoonAndHarmsNoCallerThatIsHardToCatch(t *testing.T) {
	load := caller{name: "redis-py", loads: true, longest: 1000, pause: time.Second}
	haltingLoad := caller{name: "redis-py", loads: true, longest: 1000, halt: passingTime - PollInterval, pause: 100 * time.Millisecond}
	for name, c := range map[string]struct {
		callers []caller
		within  time.Duration
	}{
		"one transaction after another":    {[]caller{{name: "ioredis", shares: true, transactions: time.Second}}, 2 * time.Second},
		"requests that block":              {[]caller{{name: "go-redis", blocks: true}}, StuckTime},
		"a load beside a long transaction": {[]caller{load, {name: "redis-py", transactions: 20 * RoundTime}}, ServingTime},
		"many loads":                       {slices.Repeat([]caller{haltingLoad}, 16), 4 * RoundTime},
	} {
		for seed := range uint64(20) {
			n := &node{random: rand.New(rand.NewPCG(seed, 0))}
			var callers []*caller
			for i, one := range c.callers {
				one.conn, one.keys, callers = n.dial(one.name, true), i<<32, append(callers, &one)
			}
			if took, err := stopAmid(n, callers); err != nil {
				t.Fatalf("%s, seed %d: %v", name, seed, err)
			} else if took > c.within {
				t.Fatalf("%s, seed %d: the stop took %v", name, seed, took)
			}
		}
	}
}

// Pipelines that each outlast a round may seldom all be held at once. The stop must still end in time, and close none of them.
func TestAStopWaitsForRedisPyHoweverItHalts(t *testing.T) {
	var late []uint64
	for seed := range uint64(2000) {
		n := &node{random: rand.New(rand.NewPCG(seed, 0))}
		callers := make([]*caller, 1+n.random.IntN(8))
		for i := range callers {
			callers[i] = &caller{conn: n.dial("redis-py", true), name: "redis-py", longest: 20, halt: longestHalt, pause: 300 * time.Millisecond, keys: i << 32}
		}
		took, err := stopAmid(n, callers)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		} else if took >= ServingTime {
			late = append(late, seed)
		}
	}
	t.Run("and refuses nothing", func(t *testing.T) {
		knownbug.Expect(t, "halting-pipelines-outlast-a-stop", func(t testing.TB) {
			if len(late) > 0 {
				t.Errorf("the stops of seeds %v took %v or more", late, ServingTime)
			}
		})
	})
}
