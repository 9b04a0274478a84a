package cluster

import (
	"os"
	"regexp"
	"testing"
)

func TestNodesWithTheWrongDirAreNotFoundedAgain(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.incrementAll(usWest, keys...)
	edit := func(pattern, replacement string) {
		for _, n := range w.cluster.Nodes {
			text, err := os.ReadFile(n.Config)
			w.must(err)
			w.must(os.WriteFile(n.Config, regexp.MustCompile(pattern).ReplaceAll(text, []byte(replacement)), 0o600))
		}
	}
	w.restartOn(func() { edit(`(?m)^(dir = '.*)'`, "$1.mistyped'") })
	w.awaitPage(usWest, "/readyz", "mend its `dir`")
	w.expectOrder(false, "the cluster is not new", euNorth, "found")
	w.expectOrder(false, "mend its `dir`", usEast, "status")
	w.restartOn(func() { edit(`\.mistyped`, "") })
	w.awaitReady()
	w.expectAll(usEast, "strong", 1, keys...)
}
