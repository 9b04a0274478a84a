package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAnOrderSaysWhichShardsTookIt(t *testing.T) {
	taken, unneeded := call.OrderResult(true), call.OrderResult(false)
	refused := call.Result{Outcome: call.Refused, Reply: []byte("it has lost data")}
	for _, c := range []struct {
		results []call.Result
		fails   bool
		says    []string
	}{
		{[]call.Result{taken, unneeded, taken}, false, []string{"took the order: 0, 2."}},
		{[]call.Result{unneeded, unneeded}, true, []string{"nothing has changed"}},
		{[]call.Result{refused, taken, refused}, true, []string{"took the order: 1.", "0, 2 (it has lost data)"}},
	} {
		reply, err := reportOrder(c.results, "took the order")
		for _, part := range c.says {
			if said := fmt.Sprint(string(reply), err); (err != nil) != c.fails || !strings.Contains(said, part) {
				t.Errorf("want %q and failure %v, got %s", part, c.fails, said)
			}
		}
	}
}

func TestADrainThatMayTakeEffectSaysSo(t *testing.T) {
	failure := errors.New("no answer")
	for _, c := range []struct {
		kind                call.Kind
		cellsErr, recordErr error
		holds               bool
	}{
		{call.Drain, nil, nil, true},
		{call.Drain, failure, nil, true},
		{call.Drain, nil, failure, false},
		{call.Drain, failure, failure, false},
		{call.Undrain, nil, nil, true},
		{call.Undrain, failure, nil, false},
		{call.Undrain, nil, failure, false},
	} {
		reply, err := reportDrain(c.kind, []byte("taken"), c.cellsErr, c.recordErr)
		if (err == nil) != c.holds || err != nil && (!errors.Is(err, failure) || !strings.Contains(err.Error(), "may yet take effect")) {
			t.Errorf("%+v gives %q and %v", c, reply, err)
		}
	}
}

func TestALossIsDeclaredOnlyOfWhatIsMeant(t *testing.T) {
	cluster := &topology.Cluster{Regions: []string{"west", "east", "north"}}
	nodes := []topology.Node{{ID: 1, Name: "w1"}, {ID: 2, Name: "east"}, {ID: 3, Name: "west", Region: 1}, {ID: 4, Name: "e2", Region: 1}}
	for name, want := range map[string]struct {
		kind    call.Kind
		region  topology.Region
		node    topology.NodeID
		refusal string
	}{
		"north":       {kind: call.DeclareLost, region: 2},
		"w1":          {kind: call.DeclareNodeLost, node: 1},
		"region:east": {kind: call.DeclareLost, region: 1},
		"node:east":   {kind: call.DeclareNodeLost, node: 2},
		"east":        {refusal: "`region:east` or `node:east`"},
		"west":        {refusal: "`region:west` or `node:west`"},
		"node:west":   {refusal: "no node"},
		"node:north":  {refusal: "no node"},
		"region:w1":   {refusal: "no region"},
		"e2":          {refusal: "no node"},
		"node:":       {refusal: "no node"},
	} {
		order, err := lossOf(name, cluster, nodes, 0)
		if (err != nil) != (want.refusal != "") || err != nil && !strings.Contains(err.Error(), want.refusal) ||
			order.Kind != want.kind || order.Region != want.region || order.Node != want.node {
			t.Errorf("%s gives %+v and %v, want %+v", name, order, err, want)
		}
	}
}
