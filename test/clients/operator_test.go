package clients

import (
	"bytes"
	"os/exec"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// An operator works on one region's nodes, by their indexes.
type operator struct {
	t       *testing.T
	cluster *dev.Cluster
	region  string
}

func (o operator) node(i int) dev.ManifestNode { return o.cluster.Manifest().NodesIn(o.region)[i] }

func (o operator) stop(i int) {
	node := o.node(i)
	must(o.t, syscall.Kill(node.PID, syscall.SIGTERM))
	await(o.t, node.Name+" to exit", func() bool { return o.node(i).State != dev.Running })
}

func (o operator) order(verb string, nodes ...int) { o.orderAt(0, verb, nodes...) }

// orderAt repeats an order that a node refuses because the whole host has stood still.
func (o operator) orderAt(at int, verb string, nodes ...int) {
	await(o.t, "an order to be taken", func() bool {
		order := exec.CommandContext(o.t.Context(), devtest.Binary(o.t), "nodes", verb)
		for _, i := range nodes {
			order.Args = append(order.Args, o.node(i).Name)
		}
		order.Args = append(order.Args, "--addr", o.node(at).Addr)
		stoodStill := watchForStalls()
		output, err := order.CombinedOutput()
		if excused := stoodStill() && bytes.Contains(output, []byte("TRYAGAIN: the node was paused")); err != nil && !excused {
			o.t.Fatalf("nodes %s: %v\n%s", verb, err, output)
		}
		return err == nil
	})
}
