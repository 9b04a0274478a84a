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
	"github.com/homestead-db/homestead/internal/node/status"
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
	if err = c.askRegion(ctx); err != nil || goal == membership.Removed && c.at(goal) {
		return err
	} else if goal == membership.Member && c.at(membership.Draining, membership.Barred, membership.Removed) {
		return directory.Refuse("%s is being removed again", c.name)
	} else if c.cluster, err = askCluster(ctx, c.options); err != nil {
		return err
	}
	return c.remaining(goal)
}

// remaining says what a change still waits for. A new member can be a home only once it owns its lanes.
func (c *regionChange) remaining(goal membership.Stage) error {
	line := c.name + ": " + describeStages(c.region)
	if c.at(goal) {
		if slices.ContainsFunc(c.cluster.Lanes, func(l status.Lane) bool { return l.Name == c.name && l.Owners[c.name] == c.cluster.Shards }) ||
			slices.ContainsFunc(c.cluster.Regions, func(r status.Region) bool { return r.Name == c.name && r.DrainedCells > 0 }) {
			return nil
		}
		line += "; waiting for it to take its lanes"
	}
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
	if err := c.introduce(ctx, c.takesPart); err != nil {
		if c.region.Name == "" && strings.Contains(err.Error(), "lists no region") { // whose advice is for an addition
			return fmt.Errorf("%s knows no region %q: `homestead regions` lists them", c.options.Addr, c.name)
		}
		return err
	}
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
	if c.at(membership.Listed) {
		if err := c.awaitBriefly(ctx, c.unready); err != nil {
			return err
		}
	}
	if err := c.introduce(ctx, func(string) bool { return true }); err != nil {
		return err
	}
	return c.order(ctx, "ADD-REGION", membership.Member, c.name+" is a member. Send its users there, and their homes will follow them.")
}

// introduce has every node list a region that has had no order yet, and waits for some to report that.
func (c *regionChange) introduce(ctx context.Context, awaited func(node string) bool) (err error) {
	if c.region.Name != "" && !c.at(membership.Listed) {
		return nil
	}
	unlisting := func(all []directory.RegionStatus) bool { return c.find(all).Name == "" }
	if c.cluster, err = askCluster(ctx, c.options); err != nil || c.isIntroduced(awaited) {
		return err
	} else if err := restartAll(ctx, &c.change, "REGIONS", "LIST-REGION", unlisting); err != nil {
		return err
	} else if err := c.send(ctx, c.options.Addr, "LIST-REGION"); err != nil { // which may be a gateway's
		return err
	}
	began := time.Now()
	return c.await(ctx, func() error {
		if err := c.askRegion(ctx); err != nil || time.Since(began) > newRegionTimeout {
			return err
		} else if c.region.Name == "" {
			return errRestarting
		}
		if left := slices.DeleteFunc(c.region.Unlisting, func(node string) bool { return !awaited(node) }); len(left) > 0 {
			return fmt.Errorf("waiting for %d nodes, such as %s, to report that they know of %s", len(left), left[0], c.name)
		}
		return nil
	})
}

func (c *regionChange) isIntroduced(awaited func(node string) bool) bool {
	return c.region.Name != "" && !slices.ContainsFunc(c.region.Unlisting, awaited)
}

// takesPart reports whether a node is of a region that has been added.
func (c *regionChange) takesPart(node string) bool {
	return slices.ContainsFunc(c.cluster.Regions, func(r status.Region) bool {
		return slices.ContainsFunc(r.Nodes, func(n status.NodeHealth) bool { return n.Name == node })
	})
}
