package transport

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestAGatewayThatTheNextFormatLeavesBehindIsNamedAndThenRefused(t *testing.T) {
	var format wire.Format
	network := &testNetwork{t: t}
	node, other := network.start(1, func(o *Options) { o.Format, o.gatewaysNeed = format.Version, wire.Newest }), network.start(2)
	greeting := encodeHello(hello{ClusterID: "test", From: FirstGatewayID, To: 1, Reads: wire.Newest - 1})
	if answer := node.greet(t, greeting); answer.Refusal != "" {
		t.Fatal("before the upgrade is finished:", answer.Refusal)
	}
	await(t, "the connection", func() bool { return node.Gateways() == 1 })
	asked, _ := other.options.Lookup(1)
	want := []GatewayReport{{Name: "127.0.0.1", Outdated: true}}
	if reads, outdated, err := other.AskRelease(asked); err != nil || reads != wire.Newest || !slices.Equal(outdated, want) {
		t.Errorf("the node reads format %d, and names %v (%v)", reads, outdated, err)
	}

	format.Raise(wire.Newest)
	await(t, "the connection's end", func() bool { node.dropOutdated(); return node.Gateways() == 0 })
	if answer := node.greet(t, greeting); !strings.Contains(answer.Refusal, "upgrade it") || !slices.Equal(node.GatewayReports(), want) {
		t.Errorf("the refusal is %q, and the node names %v", answer.Refusal, node.GatewayReports())
	}
}

func TestANodeKeepsAGatewaysReport(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		node, gateway := network.start(1), network.start(FirstGatewayID)
		to, _ := gateway.options.Lookup(1)
		report := GatewayReport{Name: "door", Reload: "a file is cut short"}
		if err := gateway.Report(to, report); err != nil || !slices.Equal(node.GatewayReports(), []GatewayReport{report}) {
			t.Errorf("the node has %v (%v)", node.GatewayReports(), err)
		}
	})
}
