package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/node/config"
)

// These are the steps of docs/restoring.md, on machines that are rebooted, on those that are not, and on new ones, which need no order.
func TestTheManualsRestore(t *testing.T) {
	for machines, stop := range map[string]string{"running": "kill", "rebooted": "power-off", "new": "power-off"} {
		t.Run(machines, func(t *testing.T) {
			w := start(t)
			all, keys := w.cluster.Regions, append(newKeys(usWest), newKeys(euWest)...)
			w.incrementAll(usWest, keys...)
			for _, n := range w.cluster.Nodes {
				w.must(syscall.Kill(w.process(n.Name).PID, syscall.SIGTERM))
			}
			for _, n := range w.cluster.Nodes {
				w.awaitExit(n.Name)
				w.must(os.CopyFS(n.Dir+".backup", os.DirFS(n.Dir)))
			}
			w.fault("start", all...)
			w.awaitReady()
			w.incrementAll(usWest, keys...)
			var token any
			w.eventually("a token for a write that the backup lacks", func() error {
				reply, err := w.do(usWest, "HS.DO", keys[0], "RUN", 2, "INCR", keys[0]).Slice()
				if err == nil {
					token = reply[0]
				}
				return err
			})

			w.fault(stop, all...)
			for _, n := range w.cluster.Nodes {
				w.must(errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".backup", n.Dir)))
				if machines == "new" { // which have no note of the folders that they served from
					w.must(os.RemoveAll(filepath.Join(filepath.Dir(n.Config), "homestead")))
				}
			}
			key := filepath.Join(filepath.Dir(filepath.Dir(w.cluster.Nodes[0].Config)), "token.key")
			w.must(errors.Join(os.Remove(key), config.EnsureTokenKey(key)))
			w.fault("start", all...)
			w.eventually("status to ask for the last folders", func() error {
				if said, _ := w.order(usEast, "status"); machines != "new" && !strings.Contains(said, "last served from") {
					return errors.New(said)
				}
				return nil
			})
			w.eventually("the orders to end the wait", func() error {
				for _, region := range all {
					if machines != "new" {
						_, _ = w.order(region, "declare-lost", region) // which fails where no shard is waiting
					}
				}
				_, err := w.order(usEast, "status")
				return err
			})
			w.expectEverywhere(1, keys...)

			for _, order := range [][]string{{"vouch"}, {"declare-lost", usEast}, {"declare-lost", w.cluster.NodesOf(usWest)[1].Name}} {
				w.expectOrder(false, "nothing has changed", usWest, order...)
			}

			for range 50 { // until the lane is longer than the token says
				w.incrementAll(usWest, keys[0])
			}
			if err := w.do(usWest, "HS.DO", keys[0], "SESSION", token, "RUN", 2, "GET", keys[0]).Err(); !hasCode(err, "BADTOKEN") {
				t.Errorf("a token from before the restore got %v", err)
			}
		})
	}
}
