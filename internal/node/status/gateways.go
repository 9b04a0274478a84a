package status

import (
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/transport"
)

// summarizeGateways gathers what nodes have heard of them. One that is outdated is refused once the format that it lacks is in use.
func (c *Cluster) summarizeGateways(answers []Answer) {
	for _, a := range answers {
		for _, g := range a.Status.Gateways {
			if !slices.ContainsFunc(c.Gateways, func(known transport.GatewayReport) bool { return known.Name == g.Name }) {
				c.Gateways = append(c.Gateways, g)
			}
			c.Healthy = c.Healthy && g.Reload == "" && (!g.Outdated || a.Status.Format < transport.GatewaysNeed)
			if g.Outdated {
				c.FinishUpgradeAt = ""
			}
		}
	}
}

func (c Cluster) gatewayTroubles() (lines []string) {
	for _, g := range c.Gateways {
		if g.Outdated {
			lines = append(lines, "The gateway at "+g.Name+" runs a release that is too old for the nodes")
		}
		for _, trouble := range []string{g.Reload, g.Certificate} {
			if trouble != "" {
				lines = append(lines, g.Name+": "+trouble)
			}
		}
	}
	return lines
}

func (a *adviser) mendGateways() {
	step := func(before, after string, needed func(transport.GatewayReport) bool) {
		var names []string
		for _, g := range a.Gateways {
			if needed(g) {
				names = append(names, g.Name)
			}
		}
		if len(names) > 0 {
			a.add(safe, before+strings.Join(names, ", ")+after)
		}
	}
	step("Upgrade or stop the gateways at ", "", func(g transport.GatewayReport) bool { return g.Outdated })
	step("Correct the files of ", ", which are read again without a restart", func(g transport.GatewayReport) bool { return g.Reload != "" })
	step("Renew the certificates of ", ", which needs no restart", func(g transport.GatewayReport) bool { return g.Certificate != "" })
}
