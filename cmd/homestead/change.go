package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/node/status"
)

// A change is one use of a command that changes the cluster's regions or shards.
type change struct {
	// subject is the command that shows its progress, and name the word that its orders take.
	subject, name string
	detach        bool
	options       redis.Options
	out, progress io.Writer
	said          string
	cluster       status.Cluster // as last seen
}

func (c *change) say(line string) {
	if line != c.said {
		c.said = line
		_, _ = fmt.Fprintln(c.progress, line)
	}
}

// await repeats a step, and shows why, until it succeeds or is refused.
func (c *change) await(ctx context.Context, step func() error) error {
	for {
		err := step()
		if err == nil || strings.Contains(err.Error(), directory.RefusalPrefix) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("interrupted: `homestead %s` shows how far it has come, and the same command goes on from there", c.subject)
		case <-time.After(nodesPollInterval):
			c.say(err.Error())
		}
	}
}

func (c *change) send(ctx context.Context, addr, verb string) error {
	options := c.options
	options.Addr = addr
	return c.await(ctx, func() error {
		if _, err := askAdmin(ctx, options, verb, c.name); err != nil {
			return fmt.Errorf("%s: %w", addr, err)
		}
		return nil
	})
}

// awaitBriefly refuses the change for an obstacle in the cluster's status that outlasts an election or a restart.
func (c *change) awaitBriefly(ctx context.Context, obstacle func() string) error {
	began := time.Now()
	return c.await(ctx, func() (err error) {
		if c.cluster, err = askCluster(ctx, c.options); err != nil || obstacle() == "" {
			return err
		} else if time.Since(began) > arrivalTimeout {
			return directory.Refuse("%s: see `homestead status`", obstacle())
		}
		return errors.New(obstacle())
	})
}

func (c *change) unready() string {
	for _, r := range c.cluster.Regions {
		if i := slices.IndexFunc(r.Nodes, func(n status.NodeHealth) bool { return !n.Ready }); i >= 0 {
			return r.Nodes[i].Name + " is not ready, so no other node can be restarted"
		}
	}
	return ""
}

var errRestarting = errors.New("waiting for every node to be ready")

// restartAll sends a verb to the nodes whose answers to a question show that they need it, one in each region at a time, and only while all are ready.
func restartAll[T any](ctx context.Context, c *change, question, verb string, needs func(T) bool) error {
	if err := c.awaitBriefly(ctx, c.unready); err != nil {
		return err
	}
	return c.await(ctx, func() (err error) {
		roster, err := askRoster(ctx, c.options)
		if err != nil {
			return errRestarting
		}
		// A node that no longer needs it has stopped already, so the status that follows cannot be from before that.
		answers, errs := askEach[T](ctx, c.options, roster.Addrs(), question)
		if c.cluster, err = askCluster(ctx, c.options); cmp.Or(errors.Join(errs...), err) != nil || c.unready() != "" {
			return errRestarting
		}
		restarting, left := map[string]status.Member{}, 0 // the last of each region
		for i, node := range roster.Nodes {
			if needs(answers[i]) {
				restarting[node.Region], left = node, left+1
			}
		}
		if left == 0 {
			return nil
		}
		var names []string
		for _, node := range roster.Nodes {
			if restarting[node.Region] == node {
				if err := c.send(ctx, node.Addr, verb); err != nil {
					return err
				}
				names = append(names, node.Name)
			}
		}
		return fmt.Errorf("restarting %s; %d more after those", strings.Join(names, ", "), left-len(names))
	})
}
