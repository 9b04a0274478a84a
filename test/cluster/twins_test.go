package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/port"
	"github.com/homestead-db/homestead/internal/node/config"
)

func (w world) freeAddress() string { return port.ForTest(w).String() }

// elsewhere configures a node again, with another folder and other ports.
func (w world) elsewhere(node dev.ManifestNode) (path string, file config.File) {
	text, err := os.ReadFile(node.Config)
	w.must(err)
	w.must(toml.Unmarshal(text, &file))
	path, file.Dir = filepath.Join(w.TempDir(), config.FileName), w.TempDir()
	file.ClientListen, file.PeerListen, file.HTTPListen = w.freeAddress(), w.freeAddress(), ""
	file.ClusterListen = w.freeAddress()
	w.must(file.Write(path))
	return path, file
}

func (w world) expectRefusedAsTwin(s *stray, of dev.ManifestNode) {
	w.Helper()
	select {
	case <-s.exited:
	case <-time.After(patience):
		w.Fatal("the twin is still running")
	}
	if want := "another process is running as this node, at " + of.Peer; !strings.Contains(s.log.String(), want) {
		w.Fatalf("the twin said:\n%s", &s.log)
	}
}

func (w world) expectLogged(node dev.ManifestNode, text string, want bool) {
	w.Helper()
	log, err := os.ReadFile(node.Log)
	if w.must(err); strings.Contains(string(log), text) != want {
		w.Fatalf("looking for %q, %s has logged:\n%s", text, node.Name, log)
	}
}

const startingAgain = "starting again, as after a reboot"

func TestATwinIsRefused(t *testing.T) {
	w := start(t)
	node := w.cluster.NodesOf(usWest)[0]
	w.underLoad(func() {
		empty, _ := w.elsewhere(node)
		copied, file := w.elsewhere(node)
		w.fault("kill", node.Name)
		w.must(os.CopyFS(file.Dir, os.DirFS(node.Dir)))
		w.fault("start", node.Name)
		w.awaitReady()
		for _, path := range []string{empty, copied} {
			w.expectRefusedAsTwin(w.startStray(path), node)
		}
	})
	w.expectLogged(node, startingAgain, false)
}

// The first machine's memory and marks say that it has all that the node acknowledged,
// which is no longer so.
func TestANodeReturnsAfterAnotherHadItsName(t *testing.T) {
	for _, f := range []struct{ verb, undo string }{{"kill", "start"}, {"pause", "resume"}} {
		t.Run(f.verb, func(t *testing.T) {
			w := start(t)
			nodes, keys := w.cluster.NodesOf(usWest), newKeys(usWest)
			w.underLoad(func() {
				w.incrementAll(usWest, keys...)
				w.fault(f.verb, nodes[0].Name)
				path, file := w.elsewhere(nodes[0])
				other := w.startStray(path)
				client := w.connect(file.ClientListen)
				w.eventually("the other process to be a member", func() error {
					reply, err := client.Do(t.Context(), "HS.ADMIN", "STATUS").Text()
					if !strings.Contains(reply, `"ready":true`) {
						return fmt.Errorf("it says %s, %v", reply, err)
					}
					return nil
				})
				w.incrementAll(nodes[1].Name, keys...)

				w.fault(f.undo, nodes[0].Name)
				w.expectRefusedAsTwin(other, nodes[0]) // as no peer can dial it
				w.expectLogged(nodes[0], startingAgain, true)
				w.expectAll(nodes[0].Name, "strong", 2, keys...)
			})
		})
	}
}

// It would take a name's former holder back, whose marks are false.
func TestAMemberThatForgotTheHoldersVouchesForNothing(t *testing.T) {
	w := start(t)
	nodes, keys := w.cluster.NodesOf(usWest), newKeys(usWest)
	recoveries := func() int {
		return strings.Count(w.logOf(nodes[0].Name)+w.logOf(nodes[1].Name), "the cell has recovered")
	}
	w.incrementAll(usWest, keys...)
	w.fault("kill", usWest)
	before := recoveries()
	w.must(os.Remove(filepath.Join(nodes[1].Dir, "holders")))
	w.fault("start", nodes[0].Name, nodes[1].Name)
	w.eventually("the cells to ask the other regions", func() error {
		if recoveries() == before {
			return errors.New("none has")
		}
		return nil
	})
	w.fault("start", nodes[2].Name)
	w.awaitReady()
	w.expectAll(usWest, "strong", 1, keys...)
}
