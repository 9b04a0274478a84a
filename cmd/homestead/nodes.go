package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/core/directory"
)

const (
	nodesPollInterval = 250 * time.Millisecond
	// arrivalTimeout is how long a node that has just started gets to list itself.
	arrivalTimeout = 10 * time.Second
	// quietTime without a new plan means that the directory has no more to do.
	quietTime = 3 * time.Second
)

func newNodesCommand() *cobra.Command {
	var target adminTarget
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "nodes --addr NODE",
		Short: "List, add, drain and replace a region's nodes",
		Long: `List, add, drain and replace a region's nodes.

The region is that of the node or gateway at --addr. A node that has started for
the first time is on standby: it passes calls on, and holds nothing until added.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := target.options(cmd)
			if err != nil {
				return err
			}
			region, err := askRegion(cmd.Context(), options)
			switch {
			case err != nil:
				return err
			case asJSON:
				return json.NewEncoder(cmd.OutOrStdout()).Encode(region)
			}
			return printRegion(cmd.OutOrStdout(), region)
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(
		newReassignCommand("ADD-NODES", &cobra.Command{
			Use: "add NAME... --addr NODE", Args: cobra.MinimumNArgs(1),
			Short: "Give nodes that are on standby their share of the replicas",
		}),
		newReassignCommand("DRAIN-NODES", &cobra.Command{
			Use: "drain NAME... --addr NODE", Args: cobra.MinimumNArgs(1),
			Short: "Move all replicas off nodes, which can then be stopped for good",
		}),
		newReassignCommand("REPLACE-NODE", &cobra.Command{
			Use: "replace OLD NEW --addr NODE", Args: cobra.ExactArgs(2),
			Short: "Add one node and drain another, dead or alive, in one step",
		}),
	)
	return cmd
}

// newReassignCommand makes a command change which of a region's nodes are active.
func newReassignCommand(verb string, cmd *cobra.Command) *cobra.Command {
	var target adminTarget
	var detach bool
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&detach, "no-wait", false, "return once the order is stored; the moves go on either way")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		ctx := cmd.Context()
		options, err := target.options(cmd)
		if err != nil {
			return err
		}
		began := time.Now()
		if _, err := awaitRegion(ctx, options, func(region directory.Status) bool {
			return lists(region, names) || time.Since(began) > arrivalTimeout
		}); err != nil {
			return err
		}
		if _, err := askAdmin(ctx, options, append([]string{verb}, names...)...); err != nil {
			return fmt.Errorf("%s: %w", options.Addr, err)
		}
		region, err := awaitRegion(ctx, options, untilSettled(cmd.ErrOrStderr(), verb == "ADD-NODES", detach))
		if err != nil {
			return err
		}
		if verb == "DRAIN-NODES" && len(names) > 1 {
			_, _ = fmt.Fprintln(cmd.ErrOrStderr(), "Stop drained nodes one at a time, 10 s apart: some clients ask the rest for a slot map only when one is gone.")
		}
		return printRegion(cmd.OutOrStdout(), region)
	}
	return cmd
}

func lists(region directory.Status, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(region.Nodes, func(n directory.NodeStatus) bool { return n.Name == name })
	})
}

// untilSettled returns a condition that holds once the moves are over, and reports
// progress until then. No node is given its share while another is awaited.
func untilSettled(progress io.Writer, sharing, detach bool) func(directory.Status) bool {
	var version uint64
	var changedAt time.Time
	var said string
	return func(region directory.Status) bool {
		heldUp := sharing && len(region.Awaited) > 0
		if region.Version != version || changedAt.IsZero() || heldUp {
			version, changedAt = region.Version, time.Now()
		}
		draining := 0
		for _, n := range region.Nodes {
			if n.State == directory.Draining {
				draining += n.Replicas
			}
		}
		if detach || region.Moves+draining == 0 && !heldUp {
			return detach || time.Since(changedAt) > quietTime
		}
		line := fmt.Sprintf("replicas moving: %d; on draining nodes: %d", region.Moves, draining)
		if heldUp {
			line += "; waiting for nodes that are down: " + strings.Join(region.Awaited, ", ")
		}
		if len(region.Avoided) > 0 {
			line += "; nodes that have no room or do not answer: " + strings.Join(region.Avoided, ", ")
		}
		if line != said {
			said = line
			_, _ = fmt.Fprintln(progress, line)
		}
		return false
	}
}

func askRegion(ctx context.Context, options redis.Options) (region directory.Status, err error) {
	if err := askJSON(ctx, options, "REGION", &region); err != nil {
		return region, fmt.Errorf("%s: %w", options.Addr, err)
	}
	return region, nil
}

func awaitRegion(ctx context.Context, options redis.Options, reached func(directory.Status) bool) (directory.Status, error) {
	for ; ; time.Sleep(nodesPollInterval) {
		if region, err := askRegion(ctx, options); err != nil || reached(region) {
			return region, err
		}
	}
}

func printRegion(out io.Writer, region directory.Status) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NODE\tZONE\tADDRESS\tSTATE\tREPLICAS\tLEADS")
	for _, n := range region.Nodes {
		state := string(n.State)
		if n.Down {
			state += ", down"
		} else if slices.Contains(region.Avoided, n.Name) {
			state += ", takes no replicas"
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\n", n.Name, n.Zone, n.Address, state, n.Replicas, n.Leads)
	}
	return table.Flush()
}
