package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/node/status"
)

func newShardsCommand() *cobra.Command {
	var target adminTarget
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "shards --addr NODE",
		Short: "Count the shards, and double them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var c shardChange
			if c.options, err = target.options(cmd); err != nil {
				return err
			} else if err = c.askShards(cmd.Context()); err != nil {
				return err
			} else if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(c.shards)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), describeShards(c.shards))
			return err
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(newSplitCommand())
	return cmd
}

func newSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split --addr NODE",
		Short: "Double the number of shards, while the cluster serves",
		Long: `Double the number of shards, while the cluster serves.

Each shard copies half of its keys to a new one. Those keys get TRYAGAIN for under
two seconds as they change over. First the nodes are restarted in place, one in each
region at a time. Every node must be ready, and have disk space for half of its data again.

This cannot be undone. The command is safe to interrupt. While a split is under way,
it only follows that one.`,
		Args: cobra.NoArgs,
	}
	var target adminTarget
	var c shardChange
	target.addFlags(cmd)
	cmd.Flags().IntVar(&c.to, "to", 0, "the `number` of shards to have, which is twice the present one; with it, a repeat never doubles them again")
	cmd.Flags().BoolVar(&c.detach, "no-wait", false, "return once the order is stored; the cluster carries it out either way")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		c.subject, c.out, c.progress = "shards", cmd.OutOrStdout(), cmd.ErrOrStderr()
		if c.options, err = target.options(cmd); err != nil {
			return err
		} else if local, err := askRegion(cmd.Context(), c.options); err != nil {
			return err
		} else if err = directory.CheckSplitFormat(local.Format); err != nil {
			return err
		}
		return c.split(cmd.Context())
	}
	return cmd
}

// A shardChange is one use of that.
type shardChange struct {
	change
	to     int
	shards directory.ShardStatus // as last seen
}

func describeShards(s directory.ShardStatus) string {
	var parts []string
	for stage := range split.Done + 1 {
		if n := s.Stages[stage.String()]; n > 0 {
			parts = append(parts, fmt.Sprint(n, " ", stage))
		}
	}
	if len(parts) == 0 {
		return fmt.Sprintf("The cluster has %d shards.", s.Shards)
	}
	return fmt.Sprintf("Splitting into %d shards: %d%% copied. New shards: %s.", s.Shards, s.Percent, strings.Join(parts, ", "))
}

func (c *shardChange) askShards(ctx context.Context) error {
	c.shards = directory.ShardStatus{}
	if err := askJSON(ctx, c.options, "SHARDS", &c.shards); err != nil {
		return fmt.Errorf("%s: %w", c.options.Addr, err)
	}
	return nil
}

func (c *shardChange) split(ctx context.Context) error {
	err := c.askShards(ctx)
	if c.to == 0 && len(c.shards.Stages) > 0 {
		c.to = c.shards.Shards
	} else if c.to == 0 {
		c.to = 2 * c.shards.Shards
	}
	c.name = strconv.Itoa(c.to)
	switch {
	case err != nil || c.to == c.shards.Shards:
	case c.to != 2*c.shards.Shards:
		err = fmt.Errorf("the cluster has %d shards, and a split doubles them: give --to %d", c.shards.Shards, 2*c.shards.Shards)
	default:
		err = c.order(ctx)
	}
	outcome := "The order is stored. `homestead shards` shows its progress."
	if err == nil && !c.detach {
		err = c.await(ctx, func() error { return c.finished(ctx) })
		outcome = describeShards(c.shards)
	}
	if err == nil {
		_, err = fmt.Fprintln(c.out, outcome)
	}
	return err
}

func (c *shardChange) order(ctx context.Context) error {
	roster, err := askRoster(ctx, c.options)
	if err != nil {
		return err
	}
	answers, _ := askEach[status.Shards](ctx, c.options, roster.Addrs(), "SHARDS") // one that is silent is not ready
	for _, a := range answers {
		if a.Obstacle != "" {
			return directory.Refuse("%s", a.Obstacle)
		}
	}
	// A node that crashes before the order forgets to make room, so each attempt looks again.
	return c.await(ctx, func() error {
		err := restartAll(ctx, &c.change, "SHARDS", "MAKE-ROOM", func(s status.Shards) bool { return s.Room < c.to })
		if err == nil {
			err = c.send(ctx, c.options.Addr, "MAKE-ROOM") // which may be a gateway's
		}
		if err == nil {
			_, err = askAdmin(ctx, c.options, "SPLIT", c.name)
		}
		return err
	})
}

func (c *shardChange) finished(ctx context.Context) (err error) {
	if err = c.askShards(ctx); err != nil || c.shards.Shards >= c.to && len(c.shards.Stages) == 0 {
		return err
	}
	line := describeShards(c.shards)
	if c.cluster, err = askCluster(ctx, c.options); err == nil && c.cluster.Events.SplitTrouble != "" {
		line += fmt.Sprintf(" It is held up: %q", c.cluster.Events.SplitTrouble)
	}
	return errors.New(line)
}
