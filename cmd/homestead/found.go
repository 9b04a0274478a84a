package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func newFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found --addr NODE",
		Short: "Found a new cluster, once all its nodes are running",
		Long: `Found a new cluster, once all its nodes are running.

Nodes cannot tell a new cluster from one whose volumes are not mounted, so with
empty folders they refuse all requests until this order. Give it once, to any
node or gateway, and never from a script that runs at every start.

It needs word from every node, and changes nothing if any has data. If it is
interrupted, repeat it.`,
		Args: cobra.NoArgs,
	}
	var target adminTarget
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := target.options(cmd)
		if err != nil {
			return err
		}
		reply, err := orderFounding(func(verb string) (string, error) { return askAdmin(cmd.Context(), options, verb) }, arrivalTimeout)
		if err != nil {
			return fmt.Errorf("%s: %w", options.Addr, err)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), reply)
		return err
	}
	return cmd
}

// orderFounding waits for a process that has yet to listen, or is starting again. A gateway does that as soon
// as the order has replaced the founding that it remembers. An order that was taken is only resumed, or it might found twice.
func orderFounding(ask func(verb string) (string, error), patience time.Duration) (string, error) {
	for verb, began := "FOUND", time.Now(); ; time.Sleep(nodesPollInterval) {
		reply, err := ask(verb)
		switch {
		case err == nil || time.Since(began) > patience:
			return reply, err
		case strings.HasSuffix(err.Error(), context.Canceled.Error()):
			verb = "RESUME-FOUND"
		case !errors.Is(err, syscall.ECONNREFUSED):
			return "", err
		}
	}
}

func newStartEmptyCommand() *cobra.Command {
	return newAdminCommand("START-EMPTY", &cobra.Command{
		Use:   "start-empty --addr NODE",
		Short: "Let shards that have lost all their data go on without it",
		Long: `Let shards that have lost all their data go on without it.

A shard of which no region has any data refuses all requests, and "homestead
status" says so. If its folders cannot be put back, this starts it empty in every
region. Other shards are not affected.

Do not put their old folders back afterwards: the two histories cannot be merged.`,
		Args: cobra.NoArgs,
	})
}
