package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/core/directory"
)

// newRegionTimeout is how long a new region's nodes get to list themselves, once all others know of them.
const newRegionTimeout = 30 * time.Second

func newRegionsCommand() *cobra.Command {
	var target adminTarget
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "regions --addr NODE",
		Short: "List, add and remove regions",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := target.options(cmd)
			if err != nil {
				return err
			}
			var all []directory.RegionStatus
			if err := askJSON(cmd.Context(), options, "REGIONS", &all); err != nil {
				return fmt.Errorf("%s: %w", options.Addr, err)
			} else if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(all)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			_, _ = fmt.Fprintln(table, "REGION\tSTAGE")
			for _, r := range all {
				_, _ = fmt.Fprintf(table, "%s\t%s\n", r.Name, describeStages(r))
			}
			return table.Flush()
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(
		newRegionChangeCommand((*regionChange).add, &cobra.Command{
			Use:   "add NAME --addr NODE",
			Short: "Copy the data to a new region, and then make it a member",
			Long: `Copy the data to a new region, and then make it a member.

First describe the region, run "homestead init", copy every node's folder to its
host, and start the new nodes. Give --addr a node of a present member.

Nodes that still run with the former topology.toml are restarted in place, one
in each region at a time. The command is safe to interrupt and to repeat.`,
		}),
		newRegionChangeCommand((*regionChange).remove, &cobra.Command{
			Use:   "remove NAME --addr NODE",
			Short: "Take a region out of the cluster for good, whether it runs or not",
			Long: `Take a region out of the cluster for good, whether it runs or not.

No write is lost, and keys whose tags name the region go on working. At least three
regions must be left, and all of those must be working. Give --addr a node in one.

This cannot be undone. The command is safe to interrupt and to repeat.`,
		}),
	)
	return cmd
}

func newRegionChangeCommand(run func(*regionChange, context.Context) error, cmd *cobra.Command) *cobra.Command {
	var target adminTarget
	var c regionChange
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&c.detach, "no-wait", false, "return once the order is stored; the cluster carries it out either way")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, names []string) (err error) {
		c.subject, c.name, c.out, c.progress = "regions", names[0], cmd.OutOrStdout(), cmd.ErrOrStderr()
		if c.options, err = target.options(cmd); err != nil {
			return err
		} else if local, err := askRegion(cmd.Context(), c.options); err != nil {
			return err
		} else if err = directory.CheckFormat(local.Format); err != nil {
			return err
		} else if err = c.askRegion(cmd.Context()); err != nil {
			return err
		}
		return run(&c, cmd.Context())
	}
	return cmd
}

// A regionChange is one use of either command.
type regionChange struct {
	change
	// region is as last seen, or zero while the node at --addr does not list it.
	region directory.RegionStatus
}

func describeStages(r directory.RegionStatus) string {
	var parts []string
	for stage := range membership.Removed + 1 {
		if n := r.Shards[stage.String()]; n > 0 {
			parts = append(parts, fmt.Sprintf("%s in %d", stage, n))
		}
	}
	if len(parts) < 2 {
		return r.Stage
	}
	return strings.Join(parts, ", ") + " of the shards"
}

func (c *regionChange) find(all []directory.RegionStatus) (found directory.RegionStatus) {
	if i := slices.IndexFunc(all, func(r directory.RegionStatus) bool { return r.Name == c.name }); i >= 0 {
		found = all[i]
	}
	return found
}

func (c *regionChange) askRegion(ctx context.Context) error {
	var all []directory.RegionStatus
	if err := askJSON(ctx, c.options, "REGIONS", &all); err != nil {
		return fmt.Errorf("%s: %w", c.options.Addr, err)
	}
	c.region = c.find(all)
	return nil
}

func (c *regionChange) at(stages ...membership.Stage) bool {
	return slices.ContainsFunc(stages, func(s membership.Stage) bool { return s.String() == c.region.Stage })
}

// order gives one, and follows it to a stage.
func (c *regionChange) order(ctx context.Context, verb string, goal membership.Stage, outcome string) error {
	err := c.send(ctx, c.options.Addr, verb)
	if err == nil && c.detach {
		outcome = "The order is stored. `homestead regions` shows its progress."
	} else if err == nil {
		err = c.await(ctx, func() error { return c.reached(ctx, goal) })
	}
	if err == nil {
		_, err = fmt.Fprintln(c.out, outcome)
	}
	return err
}

func (c *regionChange) reached(ctx context.Context, goal membership.Stage) (err error) {
	if err = c.askRegion(ctx); err != nil || c.at(goal) {
		return err
	} else if goal == membership.Member && c.at(membership.Draining, membership.Barred, membership.Removed) {
		return directory.Refuse("%s is being removed again", c.name)
	} else if c.cluster, err = askCluster(ctx, c.options); err != nil {
		return err
	}
	line := c.name + ": " + describeStages(c.region)
	for _, r := range c.cluster.Regions {
		if r.Name == c.name && r.Copying != nil {
			line += "; " + r.Copying.String()
		}
	}
	if names := c.notWorking(); names != "" {
		line += "; waiting for " + names + ": see `homestead status`"
	}
	return errors.New(line)
}

// notWorking lists the other regions that have a cell with no leader, or one that is recovering.
func (c *regionChange) notWorking() string {
	var names []string
	for _, r := range c.cluster.Regions {
		if r.Name != c.name && r.Stage != membership.Copying.String() && (r.LedCells < c.cluster.Shards || r.RecoveringCells > 0) {
			names = append(names, r.Name)
		}
	}
	return strings.Join(names, " and ")
}

func (c *regionChange) remove(ctx context.Context) error {
	if c.at(membership.Member) {
		if err := c.awaitBriefly(ctx, func() string {
			if names := c.notWorking(); names != "" {
				return fmt.Sprintf("some shards in %s are down or recovering, and may need what only %s has", names, c.name)
			}
			return ""
		}); err != nil {
			return err
		}
	}
	return c.order(ctx, "REMOVE-REGION", membership.Removed,
		c.name+" is removed. Stop its nodes and gateways, take it out of the cluster's description, and run `homestead init`.")
}

func (c *regionChange) add(ctx context.Context) error {
	if c.region.Name == "" || c.at(membership.Listed) {
		unlisting := func(all []directory.RegionStatus) bool { return c.find(all).Name == "" }
		if err := restartAll(ctx, &c.change, "REGIONS", "LIST-REGION", unlisting); err != nil {
			return err
		} else if err := c.send(ctx, c.options.Addr, "LIST-REGION"); err != nil { // which may be a gateway's
			return err
		}
		began := time.Now()
		if err := c.await(ctx, func() error {
			if err := c.askRegion(ctx); err != nil || time.Since(began) > newRegionTimeout {
				return err
			} else if c.region.Name == "" {
				return errRestarting
			} else if len(c.region.Unlisting) == 0 {
				return nil
			}
			return fmt.Errorf("waiting for %d nodes, such as %s, to report that they know of %s", len(c.region.Unlisting), c.region.Unlisting[0], c.name)
		}); err != nil {
			return err
		}
	}
	return c.order(ctx, "ADD-REGION", membership.Member, c.name+" is a member. Send its users there, and their homes will follow them.")
}
