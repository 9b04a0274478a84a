package cluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// A stray is a node's process that the cluster's supervisor knows nothing of.
type stray struct {
	*os.Process
	exited chan struct{}
	log    bytes.Buffer // complete once it has exited
}

func (w world) startStray(config string, environment ...string) *stray {
	s := &stray{exited: make(chan struct{})}
	cmd := exec.CommandContext(w.Context(), devtest.Binary(w), "node", "--config", config)
	cmd.Env, cmd.Stderr = append(os.Environ(), environment...), &s.log
	w.must(cmd.Start())
	s.Process = cmd.Process
	go func() {
		_ = cmd.Wait()
		close(s.exited)
	}()
	w.Cleanup(func() { <-s.exited })
	return s
}

func TestANodeHeedsItsEnvironmentAndOutlivesAHangup(t *testing.T) {
	w := start(t)
	node := w.cluster.NodesOf(usWest)[0]
	w.must(w.expectPage(node.Name, "/metrics", "go_gc_gogc_percent 50\n"))
	w.fault("kill", node.Name)
	const limit = 1 << 50
	process := w.startStray(node.Config, "GOGC=77", fmt.Sprint("GOMEMLIMIT=", limit))
	w.awaitPage(node.Name, "/metrics", "go_gc_gogc_percent 77\n")
	w.awaitPage(node.Name, "/metrics", fmt.Sprintln("go_gc_gomemlimit_bytes", float64(limit)))

	w.must(process.Signal(syscall.SIGHUP))
	w.incrementAll(node.Name, newKeys(usWest)...)
	w.awaitPage(node.Name, "/readyz", "ready")
}
