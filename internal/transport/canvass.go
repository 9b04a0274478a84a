package transport

import (
	"context"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Outnumbered reports whether most of some nodes say that they are of another founding than
// the options name, and none that it is of the same. It needs no Listener or Loop, so a node
// can ask before it opens its folder.
func Outnumbered(o Options, nodes []topology.Node) bool {
	o.setDefaults()
	t := &Transport{options: o, ctx: context.Background()} // probes end by themselves
	answers := make(chan uint64, len(nodes))
	for _, n := range nodes {
		go func() {
			answer, _ := t.probe(n.ID, n.PeerAddr) // one that does not answer is of none
			answers <- answer.Founding
		}()
	}
	others, timeout := 0, time.After(probeTimeout)
	for left := len(nodes); left > 0 && 2*(others+left) > len(nodes); left-- {
		select {
		case founding := <-answers:
			if founding == o.Founding() {
				return false
			} else if founding != 0 {
				others++
			}
		case <-timeout:
			return 2*others > len(nodes)
		}
	}
	return 2*others > len(nodes)
}
