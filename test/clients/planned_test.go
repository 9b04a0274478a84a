package clients

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

var (
	everyStep = flag.Bool("every-step", false, "aim each planned step at every node, and add a bulk load from every client")
	onlyNamed = flag.String("client", "", "give planned steps only the clients whose names contain this")
)

// Every client, in both modes, is shared by tasks that send plain writes, pipelines and watched transactions.
// Whichever node a client uses, the steps are aimed at that one and at others.
func TestPlannedStepsRepeatReorderAndUnguardNothing(t *testing.T) {
	t.Parallel()
	report := reportLast(t)
	cluster := devtest.Start(t, dev.Options{})
	o := operator{t, cluster, cluster.Manifest().Regions[2]}
	must(t, cluster.Fault("spawn", o.region))

	connectors := senders(t, withRestarts)
	if installed != "" {
		connectors["asyncio"] = scriptSender([]string{filepath.Join(installed, "bin", "python"), filepath.Join("testdata", "send_asyncio.py")})
	}
	var all crew
	for library, connect := range connectors {
		for _, clustered := range []bool{false, true} {
			if name := library + "-" + modeName(clustered); strings.Contains(name, *onlyNamed) {
				all.enlist(o.region, name, func() sender {
					send := connect(t, o.node(0).Addr, clustered)
					_, err := send(t.Context(), batch{Commands: [][]string{{"GET", "any"}}}) // or it would have to start up under the others' load
					must(t, err)
					return send
				})
			}
		}
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the last step: %v", all.errors())
		}
	})
	aims := []int{0, 1, 2}
	someAims := aims[1:2]
	if *everyStep {
		someAims = aims
	}
	step := func(name string, idle bool, do func()) {
		if !idle {
			all.start(t)
		}
		if do(); idle {
			all.start(t)
		}
		all.awaitProgress(t)
		all.stop(t)
		t.Logf("%s: %v", name, all.errors())
		witness := connectGoRedis(t, o.node(0).Addr, false)
		for _, task := range all.tasks {
			var err error
			await(t, "the keys to be read", func() bool {
				err = task.check(t.Context(), witness)
				return !errors.As(err, new(redis.Error)) && !errors.As(err, new(net.Error))
			})
			if err != nil {
				report(fmt.Errorf("%s: %s: %w", name, task.name, err))
			}
		}
	}
	for _, i := range aims {
		step("stopping "+o.node(i).Name, false, func() { o.restart(i) })
		step("leads return to "+o.node(i).Name, false, func() { o.awaitLead(i) })
	}
	for _, i := range someAims {
		step("restarting "+o.node(i).Name+" while idle", true, func() { o.restart(i); o.awaitLead(i) })
	}
	step("adding a node", false, func() { o.order("add", 3); o.awaitLead(3) })
	for _, i := range someAims {
		step("draining "+o.node(i).Name, false, func() { o.order("drain", i) })
		if *everyStep {
			step("adding "+o.node(i).Name+" again", false, func() { o.order("add", i); o.awaitLead(i) })
		}
	}
}

func (o operator) restart(i int) {
	o.stop(i)
	must(o.t, o.cluster.Fault("start", o.node(i).Name))
	awaitReady(o.t, o.node(i))
}

func (o operator) awaitLead(i int) {
	witness := connectGoRedis(o.t, o.node(i).Addr, false)
	await(o.t, o.node(i).Name+" to lead", func() bool {
		layout := fmt.Sprint(witness.Do(o.t.Context(), "HS.LAYOUT").Val())
		return strings.Contains(layout, strings.Replace(o.node(i).Addr, ":", " ", 1)+" ")
	})
}
