package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// A stray is a node's process that the cluster's supervisor knows nothing of.
type stray struct {
	*os.Process
	exited chan struct{}
	log    bytes.Buffer // complete once it has exited
}

func (w world) startStray(config string, environment ...string) *stray {
	s := new(stray)
	return w.launchStray(s, &s.log, config, environment...)
}

func (w world) launchStray(s *stray, log io.Writer, config string, environment ...string) *stray {
	s.exited = make(chan struct{})
	cmd := exec.CommandContext(w.Context(), devtest.Binary(w), "node", "--config", config)
	cmd.Env, cmd.Stderr = append(os.Environ(), environment...), log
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

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	w := start(t)
	node := w.cluster.NodesOf(usWest)[0]
	w.fault("kill", node.Name)
	for _, stalls := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		w.must(err)
		if stalls {
			w.must(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
			if _, err := writer.Write(make([]byte, 16<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the pipe is not full:", err)
			}
			writer.Fd() // which makes it block, as a supervisor's does
		} else {
			w.must(reader.Close())
		}
		process := w.launchStray(new(stray), writer, node.Config)
		w.awaitPage(node.Name, "/readyz", "ready")
		w.incrementAll(node.Name, newKeys(usWest)...)
		w.must(process.Signal(syscall.SIGTERM))
		select {
		case <-process.exited:
		case <-time.After(patience):
			t.Fatal("the node does not stop")
		}
		_, _ = reader.Close(), writer.Close()
	}
}
