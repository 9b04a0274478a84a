package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// briefStatus returns what homestead status prints, which must always fit on a screen.
func (w world) briefStatus() string {
	w.Helper()
	text, _ := w.order(euNorth, "status")
	if strings.Count(text, "\n") > 25 {
		w.Fatalf("the status is too long:\n%s", text)
	}
	return text
}

// awaitAdvice waits for the status to match a pattern, and returns what its last group matched.
func (w world) awaitAdvice(pattern string) (last string) {
	w.Helper()
	w.eventually(pattern, func() error {
		text := w.briefStatus()
		found := regexp.MustCompile("(?s)" + pattern).FindStringSubmatch(text)
		if found == nil {
			return fmt.Errorf("the status is:\n%s", text)
		}
		w.Log(text)
		last = found[len(found)-1]
		return nil
	})
	return last
}

// paste runs a line in a shell that has the program on its path.
func (w world) paste(line string) error {
	bin := w.TempDir()
	w.must(os.Symlink(devtest.Binary(w), filepath.Join(bin, "homestead")))
	shell := exec.CommandContext(w.Context(), "sh", "-c", line)
	shell.Env = append(os.Environ(), "PATH="+bin)
	if said, err := shell.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, said)
	}
	return nil
}

const firstCommand = `.*\nTO DO: [^\n]*:\n    ([^\n]*)`

func TestTheFirstAdviceEndsEachFault(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.incrementAll(usWest, keys...)
	for _, step := range []struct{ fault, shows string }{
		{"kill us-west-1", `us-west +read and write +2/3.*\nus-west-1: unreachable: connection refused`},
		{"kill us-west-1 us-west-2", `us-west +read and write +1/3.*\nus-west-1, us-west-2: unreachable: connection refused`},
		{"cut us-west us-east", `us-west: reaches us-east only through a third`},
		{"cut us-west", `us-west +read and write, ONLY through other regions +3/3`},
		{"pause us-west-3", `\nus-west-3: unreachable`},
		{"kill us-west us-east", `us-east +NOT read or write +0/3.*eu-west +read and write +3/3.*\nall of us-west, all of us-east: unreachable: connection refused`},
		{"kill us-west; reboot us-east", `\nall of us-west: unreachable: connection refused.*waiting for word from us-west`},
	} {
		for fault := range strings.SplitSeq(step.fault, ";") {
			words := strings.Fields(fault)
			w.fault(words[0], words[1:]...)
		}
		w.must(w.paste(w.awaitAdvice(step.shows + firstCommand)))
		w.awaitAdvice(`(\S+ +read and write +3/3[^\n]*\n){4}(.*TO DO: No order applies|$)`)
	}
	w.expectAll(usWest, "strong", 1, keys...)

	// Advice to give data up comes after the way that loses nothing, and works too.
	w.fault("wipe", usWest, usEast)
	w.fault("start", usWest, usEast)
	w.awaitAdvice(`\nTO DO: [^\n]*restart each node on that folder[^\n]*\n.*OR ELSE: If the folders are gone[^\n]*\(all of us-west, all of us-east\):`)
	w.eventually("the orders to end the wait", func() error {
		text := w.briefStatus()
		if order := regexp.MustCompile(`OR ELSE: If the folders are gone.*\n(.*)`).FindStringSubmatch(text); order != nil {
			return fmt.Errorf("%s\nended with %w", text, w.paste(order[1])) // it is asked for again if a leader changes
		} else if strings.Count(text, "read and write  ") < len(w.cluster.Regions) {
			return fmt.Errorf("the status is:\n%s", text)
		}
		return nil
	})
}
