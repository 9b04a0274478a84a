package dev

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"
)

// startGateways returns once all are ready.
func (c *Cluster) startGateways(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	gateways := c.Manifest().Gateways
	for i, g := range gateways {
		p := g.Process()
		p.Log = filepath.Join(c.dir, "logs", p.Name+".log")
		started := make(chan error)
		go c.superviseGateway(i, p, len(gateways), started)
		if err := <-started; err != nil {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
	}
	for _, g := range gateways {
		for why := CheckReady(ctx, g.Process()); why != nil; why = CheckReady(ctx, g.Process()) {
			if time.Sleep(pollInterval); ctx.Err() != nil {
				return fmt.Errorf("%w: %w", ctx.Err(), why)
			}
		}
	}
	return nil
}

func (c *Cluster) superviseGateway(i int, p ManifestNode, sharers int, started chan<- error) {
	runtime.LockOSThread() // as for a node
	defer runtime.UnlockOSThread()
	child, err := c.execute(p, sharers, "gateway")
	if err != nil {
		started <- err
		return
	}
	ended := make(chan struct{})
	defer close(ended)
	c.gateways = append(c.gateways, func() {
		_ = child.Kill() // fails only if it has ended
		<-ended
	})
	c.update(func() { c.manifest.Gateways[i].PID = child.Pid })
	started <- nil
	_, _ = child.Wait()
}
