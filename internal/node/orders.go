package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
)

// declareLost declares the loss of another region, or of one of this region's nodes.
func (b backend) declareLost(ctx context.Context, name string) ([]byte, error) {
	cluster := b.config.Cluster
	var nodes []topology.Node
	for region := range topology.Region(len(cluster.Regions)) {
		for _, n := range b.host.Directory().Record(region).Nodes {
			nodes = append(nodes, n.Node)
		}
	}
	order, err := lossOf(name, cluster, nodes, b.self.Region)
	if err != nil {
		return nil, err
	}
	return b.orderCells(ctx, order)
}

// lossOf returns the order that a name stands for in a region. One that a region shares with a node needs a prefix,
// wherever that node is, since the order may have been sent to the wrong region.
func lossOf(word string, cluster *topology.Cluster, nodes []topology.Node, here topology.Region) (order call.Request, err error) {
	regionName, nodeName := strings.TrimPrefix(word, "region:"), strings.TrimPrefix(word, "node:")
	region, isRegion := cluster.RegionNamed(regionName)
	for _, n := range nodes {
		if n.Name == nodeName && isRegion {
			return order, fmt.Errorf("both a region and a node are named %[1]s, so nothing has changed: say `region:%[1]s` or `node:%[1]s`", word)
		} else if n.Name == nodeName && n.Region == here {
			order = call.Request{Kind: call.DeclareNodeLost, Node: n.ID}
		}
	}
	switch {
	case isRegion:
		order = call.Request{Kind: call.DeclareLost, Region: region}
	case order.Node == 0:
		err = fmt.Errorf("the cluster has no region %q, and this region no node %q", regionName, nodeName)
	}
	return order, err
}

// drain tells the region's cells, and its record in the directory, which outlives their disks.
func (b backend) drain(ctx context.Context, kind call.Kind) ([]byte, error) {
	reply, cellsErr := b.orderCells(ctx, call.Request{Kind: kind})
	recordErr := b.amend(ctx, func(r *directory.Record) error {
		r.Drained = kind == call.Drain
		return nil
	})
	return reportDrain(kind, reply, cellsErr, recordErr)
}

// reportDrain says what came of both. A cell is drained if either says so, and no failure shows that nothing has changed.
func reportDrain(kind call.Kind, reply []byte, cellsErr, recordErr error) ([]byte, error) {
	switch {
	case cellsErr == nil && recordErr == nil:
		return reply, nil
	case kind == call.Drain && recordErr == nil:
		return []byte("The region is drained. Some shards have not answered, and will take the order from the directory: see `homestead status`."), nil
	}
	return nil, fmt.Errorf("the order may yet take effect, in some shards or in all, so repeat it until it succeeds, or do that with its opposite: %w",
		cmp.Or(cellsErr, recordErr))
}

// orderCells gives an operator's order to all of this region's cells, and says what came of it.
func (b backend) orderCells(ctx context.Context, order call.Request) ([]byte, error) {
	results, err := b.askCells(ctx, order)
	if err != nil {
		return nil, err
	}
	if order.Kind == call.StartEmpty {
		return reportOrder(results, "start empty")
	}
	return reportOrder(results, "took the order")
}

// askCells returns each shard's answer to an order.
func (b backend) askCells(ctx context.Context, order call.Request) ([]call.Result, error) {
	cluster := b.config.Cluster
	results := make([]call.Result, cluster.ShardCount())
	ended := make(chan *call.Call, len(results))
	for shard := range topology.Shard(len(results)) {
		order.Slot, order.Target = cluster.SlotsOf(shard).First, shard.Target()
		b.Submit(&call.Call{Request: order, Done: func(c *call.Call) { ended <- c }})
	}
	b.Flush()
	for range results {
		select {
		case c := <-ended:
			results[cluster.Route(c.Slot, c.Target)] = c.Result
		case <-ctx.Done():
			return nil, fmt.Errorf("the order, which is safe to repeat, may have been taken: %w", ctx.Err())
		}
	}
	return results, nil
}

// reportOrder fails if a shard refused an order or did not answer, or if none took it. Either way it names those that did.
func reportOrder(results []call.Result, did string) ([]byte, error) {
	var taken, causes []string
	failed := map[string][]string{} // by cause
	for shard, r := range results {
		if r.Taken() {
			taken = append(taken, strconv.Itoa(shard))
		} else if r.Outcome != call.Answered {
			cause := strings.Trim(string(r.Reply), "-\r\n")
			if failed[cause] == nil {
				causes = append(causes, cause)
			}
			failed[cause] = append(failed[cause], strconv.Itoa(shard))
		}
	}
	report := "No shard is known to have taken the order."
	if len(taken) > 0 {
		report = "These shards " + did + ": " + strings.Join(taken, ", ") + "."
	}
	for _, cause := range causes {
		report += fmt.Sprintf(" These have not confirmed it, and it is safe to repeat: %s (%s).", strings.Join(failed[cause], ", "), cause)
	}
	switch {
	case len(causes) > 0:
		return nil, errors.New(report)
	case len(taken) == 0:
		return nil, errors.New("no shard is waiting for this order in this region, so nothing has changed: see `homestead status`")
	}
	return []byte(report), nil
}
