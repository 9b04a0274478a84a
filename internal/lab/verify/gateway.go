package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

// Gateway is a running gateway of a dev cluster.
type Gateway struct {
	Endpoint
	process *os.Process
	log     string
	exited  chan struct{}
	exit    *os.ProcessState // set before exited is closed
}

// StartGateway runs a region's gateway, and waits until it answers.
func (c *Cluster) StartGateway(ctx context.Context, region, binary string) (*Gateway, error) {
	i := slices.IndexFunc(c.Gateways, func(g dev.ManifestGateway) bool { return g.Region == region })
	if i < 0 {
		return nil, fmt.Errorf("the cluster has no gateway configured for %s", region)
	}
	g := &Gateway{Endpoint: Endpoint{region + "-gateway", region, c.Gateways[i].Addr}, exited: make(chan struct{})}
	ping := func() error { _, err := c.Target().call(g.Endpoint, "PING"); return err }
	if ping() == nil {
		return nil, fmt.Errorf("%s is running already at %s; stop it first", g.Name, g.Addr)
	}
	g.log = filepath.Join(c.dir, g.Name+".log")
	log, err := os.Create(g.log)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(binary, "gateway", "--config", c.Gateways[i].Config)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, diesWithParent()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the parent that counts is the thread
		defer close(g.exited)
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // the state says more
			g.exit = command.ProcessState
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	g.process = command.Process
	if err := await(ctx, recoveryTimeout, ping); err != nil {
		return nil, errors.Join(err, g.Stop())
	}
	return g, nil
}

// Pause freezes the gateway, and with it its routing map.
func (g *Gateway) Pause() error { return g.process.Signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (g *Gateway) Resume() error { return g.process.Signal(syscall.SIGCONT) }

// Stop kills the gateway. It is an error if the gateway had ended by itself.
func (g *Gateway) Stop() error {
	err := g.process.Kill()
	<-g.exited
	if err != nil {
		return fmt.Errorf("%s had exited (%v); its log is %s", g.Name, g.exit, g.log)
	}
	return nil
}
