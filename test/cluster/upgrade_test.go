package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// nextRelease is a pretend one, as edits to this one's source. Its format adds a
// field before every integer, so that no message or record is laid out as before,
// and a kind of message, which it sends to all with its gossip.
var nextRelease = []struct{ file, old, new string }{
	{"base/wire/version.go", fmt.Sprint("Newest Version = ", wire.Newest), fmt.Sprint("Newest Version = ", wire.Newest+1)},
	{"base/wire/wire.go", "func Int[", `
		func Int[T Integer](c *Codec, p *T) {
			if added := 77; c.Since(Newest) {
				oldInt(c, &added)
				c.Require(added == 77)
			}
			oldInt(c, p)
		}

		func oldInt[`},
	{"core/host/directory.go", "func (e directoryEnv) Send(", `
		type novelty struct{}

		func (*novelty) Code(*wire.Codec) {}

		var _ = messages.Since(wire.Newest, &novelty{})

		func (e directoryEnv) Send(to topology.NodeID, message wire.Value) {
			if e.host.Format() == wire.Newest {
				e.oldSend(to, &novelty{})
			}
			e.oldSend(to, message)
		}

		func (e directoryEnv) oldSend(`},
}

func buildNextRelease(t *testing.T) (binary string) {
	dir, replaced := t.TempDir(), map[string]string{}
	for i, edit := range nextRelease {
		path, err := filepath.Abs(filepath.Join("../../internal", edit.file))
		source, unread := os.ReadFile(path)
		if strings.Count(string(source), edit.old) != 1 {
			t.Fatalf("%s should have %q once: %v", edit.file, edit.old, errors.Join(err, unread))
		}
		replaced[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replaced[path], []byte(strings.Replace(string(source), edit.old, edit.new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "next")
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	if err := errors.Join(err, os.WriteFile(overlay, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-overlay", overlay, "-o", binary, "../../cmd/homestead").CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return binary
}

func TestTheNextReleaseRollsOut(t *testing.T) {
	this, next, installed := devtest.Binary(t), buildNextRelease(t), filepath.Join(t.TempDir(), "homestead")
	if err := os.Symlink(this, installed); err != nil {
		t.Fatal(err)
	}
	w := startWith(t, dev.Options{Binary: installed, Shards: 3})
	restart := func(binary, verb string, targets ...string) {
		w.must(errors.Join(os.Remove(installed), os.Symlink(binary, installed)))
		w.fault(verb, targets...)
		w.fault("start", targets...)
	}
	gateway, err := w.cluster.StartGateway(t.Context(), usEast, this) // which nobody upgrades
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	viaGateway := w.connect(gateway.Addr)

	keys, writes := newKeys(euWest), 0
	writeAndRead := func(at string) {
		w.incrementAll(at, keys...)
		writes++
		w.eventually("reads through the gateway", func() error {
			got := pipelineTo(t, viaGateway, keys, func(key string) []any { return []any{"HS.DO", key, "READ", "strong", "RUN", 2, "GET", key} })
			for i := range keys {
				if reply, err := got.at(i).Slice(); err == nil && fmt.Sprint(reply[1]) != fmt.Sprint([]int{writes}) {
					t.Fatalf("read %v after %d writes", reply[1], writes)
				}
			}
			return got.err
		})
	}
	first, last := w.cluster.Nodes[0].Name, w.cluster.Nodes[len(w.cluster.Nodes)-1].Name
	w.underLoad(func() {
		for _, n := range w.cluster.Nodes[:len(w.cluster.Nodes)-1] {
			restart(next, "kill", n.Name)
			w.awaitReady()
			writeAndRead(n.Name)
		}
		w.awaitFormats(wire.Newest, wire.Newest+1, last)

		if err := w.do(first, "HS.ADMIN", "FINISH-UPGRADE").Err(); err == nil || !strings.Contains(err.Error(), last) {
			t.Errorf("while %s was behind, the order to finish got %v", last, err)
		}

		// Until that order, any node can go back.
		restart(next, "kill", last)
		w.awaitFormats(wire.Newest, wire.Newest+1)
		restart(this, "kill", first)
		if err := w.do(last, "HS.ADMIN", "FINISH-UPGRADE").Err(); err == nil || !strings.Contains(err.Error(), first) {
			t.Fatalf("just after %s went back, the order to finish got %v", first, err)
		}
		w.awaitFormats(wire.Newest, wire.Newest+1, first)
		writeAndRead(first)

		restart(next, "kill", first)
		w.eventually("the upgrade to be finished", func() error { return w.do(last, "HS.ADMIN", "FINISH-UPGRADE").Err() })
		w.awaitFormats(wire.Newest+1, wire.Newest+1)
		writeAndRead(last)

		// Logs and checkpoints now hold both formats.
		restart(next, "kill", w.cluster.Regions...)
		writeAndRead(usWest)
		w.awaitReady()

		restart(this, "wipe", first)
		w.awaitLog(first, fmt.Sprintf("reads formats up to %d, and format %d is in use", wire.Newest, wire.Newest+1))
		restart(next, "kill", first)
		writeAndRead(first)
	})
	logs := map[string]string{}
	for _, n := range w.cluster.Nodes {
		logs[n.Name] = w.logOf(n.Name)
	}
	log, err := os.ReadFile(filepath.Join(w.cluster.Nodes[0].Dir, "..", "..", gateway.Name+".log"))
	w.must(err)
	logs[gateway.Name] = string(log)
	for name, log := range logs {
		if strings.Contains(log, "cannot be read") || strings.Contains(log, "of a later release") {
			t.Errorf("%s was given what it cannot read:\n%s", name, log)
		}
	}
}

// awaitFormats waits until every node writes in a format, and knows that the next
// release runs on all of its region's nodes but some.
func (w world) awaitFormats(inUse, next wire.Version, behind ...string) {
	w.Helper()
	w.awaitReady()
	for _, at := range w.cluster.Nodes {
		w.eventually(fmt.Sprint(at.Name, " to be at format ", inUse), func() error {
			s := w.regionStatus(at.Name)
			if s.Format > inUse {
				w.Fatalf("%s writes format %d, which %v cannot read", at.Name, s.Format, behind)
			}
			misjudged := func(n directory.NodeStatus) bool { return (n.Reads < next) != slices.Contains(behind, n.Name) }
			if s.Format < inUse || slices.ContainsFunc(s.Nodes, misjudged) {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
}
