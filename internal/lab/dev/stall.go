package dev

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/lab/stalls"
)

// parseShare takes the last of the words of a stall, which is its share of the time.
func parseShare(words []string) (targets []string, share float64, err error) {
	if len(words) > 0 {
		targets = words[:len(words)-1]
		share, _ = strconv.ParseFloat(words[len(targets)], 64)
	}
	if !(share > 0 && share <= stalls.MostShare) {
		return nil, 0, fmt.Errorf("stall needs nodes or regions, and then a share of the time above 0 and up to %v", stalls.MostShare)
	}
	return targets, share, nil
}

// stall has running nodes stand still at random, until they are paused, resumed or stopped.
func (c *Cluster) stall(nodes []int, share float64) error {
	c.endStalls(nodes)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range nodes {
		if n := c.manifest.Nodes[i]; n.State != Running {
			return fmt.Errorf("%s is %s", n.Name, n.State)
		}
	}
	for _, i := range nodes {
		if p := c.processes[i]; p.endStalls == nil { // or it is named twice
			ctx, cancel := context.WithCancel(context.Background())
			ended := make(chan struct{})
			p.endStalls = func() { cancel(); <-ended }
			go func() {
				defer close(ended)
				c.keepStalling(ctx, i, p, share)
			}()
		}
	}
	return nil
}

func (c *Cluster) keepStalling(ctx context.Context, node int, p *process, share float64) {
	signal := func(s syscall.Signal) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.processes[node] == p && p.Signal(s) == nil
	}
	for random := rand.New(rand.NewPCG(uint64(node), 0)); ; {
		gap, length := stalls.Next(random, share)
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
		}
		signal(syscall.SIGSTOP)
		if time.Sleep(length); !signal(syscall.SIGCONT) {
			return
		}
	}
}

// endStalls returns once the nodes' last stalls are over.
func (c *Cluster) endStalls(nodes []int) {
	for _, i := range nodes {
		c.mu.Lock()
		p := c.processes[i]
		c.mu.Unlock()
		if p != nil && p.endStalls != nil {
			p.endStalls()
			c.mu.Lock()
			p.endStalls = nil
			c.mu.Unlock()
		}
	}
}

// stalls reports whether the process is being stalled, in which case it counts as running throughout.
func (c *Cluster) stalls(p *process) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return p.endStalls != nil
}
