package verify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

// A class says which faults may overlap.
type class int

const (
	// One process fault may overlap one network fault.
	process class = iota
	network
	// A lone fault overlaps nothing. All that lose data are lone, since the promises
	// cover the loss of only one region at a time.
	lone
)

// probeTime fits in the shortest hold.
const probeTime = 200 * time.Millisecond

// A fault is one way to hurt a cluster, aimed at particular victims.
type fault struct {
	victims  string
	isolated string   // the region that it cuts off, if any
	mute     bool     // that region cannot send
	down     []string // the nodes that it stops
	inject   func() error
	undo     func() error
	// One of these shows that the fault took effect.
	// Seen looks for probeTime at most, within the hold, and felt looks after it.
	seen, felt func() bool
}

// aim holds the random draws that a fault may use.
type aim struct {
	ctx           context.Context
	cluster       *Cluster
	recorder      *recorder
	region, other string
	node          string   // in region
	gateway       *Gateway // in other
	random        *rand.Rand
}

type faultKind struct {
	name  string
	class class
	make  func(aim) fault
}

var faultKinds = []faultKind{
	{"kill-node", process, func(a aim) fault { return a.stop("kill", a.node) }},
	{"kill-region", process, func(a aim) fault { return a.stop("kill", a.region) }},
	{"reboot-node", process, func(a aim) fault { return a.stop("power-off", a.node) }},
	{"reboot-region", process, func(a aim) fault { return a.stop("power-off", a.region) }},
	{"pause-node", process, func(a aim) fault { return a.stop("pause", a.node) }},
	{"pause-region", process, func(a aim) fault { return a.stop("pause", a.region) }},
	{"pause-gateway", process, aim.pauseGateway},
	{"kill-all", lone, func(a aim) fault { return a.stop("kill", a.cluster.Regions...) }},
	{"reboot-all", lone, func(a aim) fault { return a.stop("power-off", a.cluster.Regions...) }},
	{"wipe-node", lone, func(a aim) fault { return a.wipe(a.node) }},
	{"wipe-region", lone, func(a aim) fault { return a.wipe(a.region) }},
	{"cut-and-wipe", lone, aim.cutAndWipe},
	{"lag-and-kill", lone, aim.lagAndKill},
	{"old-node", lone, func(a aim) fault { return a.rewind(a.node) }},
	{"old-region", lone, func(a aim) fault { return a.rewind(a.region) }},
	{"cut-region", network, func(a aim) fault { return a.isolate("cut") }},
	{"cut-from", network, func(a aim) fault { return a.isolate("cut-from") }},
	{"cut-to", network, func(a aim) fault { return a.isolate("cut-to") }},
	{"cut-link", network, func(a aim) fault { return a.choke("cut") }},
	{"cap-link", network, func(a aim) fault { return a.choke("cap", strconv.Itoa(1000<<a.random.IntN(5))) }},
	{"drain", lone, aim.drain},
}

// FaultNames lists the faults that a run can inject.
func FaultNames() []string {
	var all []string
	for _, kind := range faultKinds {
		all = append(all, kind.name)
	}
	return all
}

// CheckFaultNames returns an error unless every name is one of FaultNames.
func CheckFaultNames(wanted []string) error {
	_, err := faultKindsNamed(wanted)
	return err
}

func faultKindsNamed(wanted []string) ([]faultKind, error) {
	var kinds []faultKind
	for _, name := range wanted {
		i := slices.Index(FaultNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ", "))
		}
		kinds = append(kinds, faultKinds[i])
	}
	return kinds, nil
}

func (a aim) do(verb string, targets ...string) func() error {
	return func() error { return a.cluster.Fault(verb, targets...) }
}

func (a aim) stop(verb string, targets ...string) fault {
	f := fault{victims: strings.Join(targets, " "), inject: a.do(verb, targets...), undo: a.do(dev.Undo[verb], targets...)}
	var victims []Endpoint
	for _, target := range targets {
		victims = append(victims, endpointsOf(a.cluster.NodesOf(target))...)
	}
	f.down, f.seen = names(victims), func() bool { return silent(victims...) }
	return f
}

// silent reports whether none of some endpoints answers within probeTime.
func silent(endpoints ...Endpoint) bool {
	var probes sync.WaitGroup
	var answered atomic.Bool
	for _, e := range endpoints {
		probes.Go(func() { answered.CompareAndSwap(false, answers(e)) })
	}
	probes.Wait()
	return !answered.Load()
}

func answers(e Endpoint) bool {
	deadline := time.Now().Add(probeTime)
	socket, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", e.Addr)
	if err != nil {
		return false
	}
	c := connection{socket: socket}
	defer c.close()
	_, err = c.call(time.Until(deadline), "PING")
	return err == nil
}

// loseDisks stops a target whose disks are to go. Half of the time its machines go
// too, and with them the marks by which it would know what it has lost.
func (a aim) loseDisks(target string) fault {
	f := a.stop("wipe", target)
	if a.random.IntN(2) == 0 {
		f.victims, f.undo = f.victims+", with a reboot", a.do("reboot", target)
	}
	return f
}

// wipe took effect if its victims are down, and their folders empty.
func (a aim) wipe(target string) fault {
	f := a.loseDisks(target)
	down := f.seen
	f.seen = func() bool {
		return down() && !slices.ContainsFunc(a.cluster.NodesOf(target), func(n dev.ManifestNode) bool {
			files, err := os.ReadDir(n.Dir)
			return err != nil || len(files) > 0
		})
	}
	return f
}

// pauseGateway leaves a gateway with a stale map, since users move meanwhile.
func (a aim) pauseGateway() fault {
	return fault{
		victims: a.gateway.Name, down: []string{a.gateway.Name}, inject: a.gateway.Pause, undo: a.gateway.Resume,
		seen: func() bool { return silent(a.gateway.Endpoint) },
	}
}

// rewind restarts its victims from disks that lack their last few seconds.
func (a aim) rewind(target string) fault {
	f := a.loseDisks(target)
	f.inject = func() error {
		if err := a.cluster.SaveDisks(target); err != nil {
			return err
		}
		sleep(a.ctx, 3*time.Second)
		return a.cluster.RestoreDisks(target)
	}
	return f
}

// cutAndWipe erases a region that has just been cut off. A plain wipe loses too
// little, since the messages in flight still arrive.
func (a aim) cutAndWipe() fault {
	f := a.wipe(a.region)
	wipe := f.inject
	f.inject = func() error {
		if err := a.cluster.Fault("cut", a.region); err != nil {
			return err
		}
		sleep(a.ctx, 500*time.Millisecond)
		return errors.Join(wipe(), a.cluster.Fault("heal", a.region))
	}
	return f
}

// lagAndKill kills a region whose heir lacks confirmed writes, which only the other
// regions then hold. The heir is cut off until just before the lease ends, and has
// ballast to fetch first, or it would catch up before its takeover asked for them.
func (a aim) lagAndKill() fault {
	f, heir := a.stop("kill", a.region), a.cluster.nearestTo(a.region)
	kill := f.inject
	f.victims += ", with " + heir + " behind"
	f.inject = func() error {
		if err := a.cluster.Fault("cut", heir); err != nil {
			return err
		}
		c := a.recorder.newClient(0, 0)
		c.writeBehindBallast(a.ctx, a.region)
		c.close()
		err := kill()
		sleep(a.ctx, 600*time.Millisecond)
		err = errors.Join(err, a.cluster.Fault("heal", heir))
		sleep(a.ctx, 2500*time.Millisecond) // however short the hold, the takeover ends
		return err
	}
	return f
}

// isolate took effect if a link that has been in use carries nothing the way that it is cut.
func (a aim) isolate(verb string) fault {
	carried := func() uint64 {
		out, in, _ := dev.LinkBytes(a.cluster.dir, a.region, a.other) // zero shows no effect
		return map[string]uint64{"cut": out + in, "cut-from": out, "cut-to": in}[verb]
	}
	return fault{
		victims: a.region, isolated: a.region, mute: verb != "cut-to", inject: a.do(verb, a.region), undo: a.do("heal", a.region),
		seen: func() bool {
			before := carried()
			sleep(a.ctx, probeTime)
			return before > 0 && carried() == before
		},
	}
}

// choke cuts or caps one link. That took effect if the link's traffic halved.
func (a aim) choke(verb string, capacity ...string) fault {
	targets := slices.Concat([]string{a.region, a.other}, capacity)
	var before float64
	return fault{
		victims: strings.Join(targets, " "),
		inject: func() error {
			before = a.linkBytesPerSecond()
			return a.cluster.Fault(verb, targets...)
		},
		undo: a.do("heal", a.region, a.other),
		felt: func() bool { return a.linkBytesPerSecond() < before/2 },
	}
}

func (a aim) linkBytesPerSecond() float64 {
	start := time.Now()
	outBefore, inBefore, errBefore := dev.LinkBytes(a.cluster.dir, a.region, a.other)
	sleep(a.ctx, probeTime)
	out, in, err := dev.LinkBytes(a.cluster.dir, a.region, a.other)
	if errors.Join(errBefore, err) != nil {
		return math.NaN() // which shows no effect, where zero would
	}
	return float64(out+in-outBefore-inBefore) / time.Since(start).Seconds()
}

// drain took effect if a user who would start in the region has another home.
func (a aim) drain() fault {
	return fault{
		victims: a.region,
		inject:  func() error { return a.cluster.Admin(a.ctx, a.region, "DRAIN") },
		undo:    func() error { return a.cluster.Admin(context.WithoutCancel(a.ctx), a.region, "UNDRAIN") },
		felt: func() bool {
			reply, err := a.cluster.Target().call(endpointsOf(a.cluster.NodesOf(a.node))[0], "HS.HOME", "{"+a.region+"/never-written}")
			return err == nil && fields(reply)["region"] != a.region
		},
	}
}
