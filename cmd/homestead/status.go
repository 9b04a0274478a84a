package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/node/status"
)

const (
	statusTimeout  = 3 * time.Second // for each node
	statusParallel = 256
)

func newStatusCommand() *cobra.Command {
	var target adminTarget
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status --addr NODE",
		Short: "Show who owns which lanes, how far regions lag, and what is being waited for",
		Long: `Show who owns which lanes, how far regions lag, and what is being waited for.

It gets the list of nodes from the node or gateway at --addr, and then asks each
of them. The exit status is 1 unless the whole cluster is healthy.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options, err := target.options(cmd)
			if err != nil {
				return err
			}
			cluster, err := askCluster(cmd.Context(), options)
			if err != nil {
				return err
			}
			if asJSON {
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(cluster)
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), cluster)
			}
			if err == nil && !cluster.Healthy {
				return errors.New("the cluster is not healthy")
			}
			return err
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with a record for each node")
	return cmd
}

func askCluster(ctx context.Context, options redis.Options) (status.Cluster, error) {
	var roster status.Roster
	if err := askJSON(ctx, options, "NODES", &roster); err != nil {
		return status.Cluster{}, fmt.Errorf("%s: %w", options.Addr, err)
	}
	answers := make([]status.Answer, len(roster.Nodes))
	var asking errgroup.Group
	asking.SetLimit(statusParallel)
	for i, member := range roster.Nodes {
		asking.Go(func() error {
			options := options
			options.Addr = member.Addr
			answers[i].Err = askJSON(ctx, options, "STATUS", &answers[i].Status)
			return ctx.Err()
		})
	}
	if err := asking.Wait(); err != nil {
		return status.Cluster{}, err
	}
	return status.Summarize(roster, answers), nil
}

func askJSON(ctx context.Context, options redis.Options, verb string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reply, err := askAdmin(ctx, options, verb)
	if errors.Is(err, errClosed) || errors.Is(err, io.EOF) { // as a node closes each connection once, when it has been drained
		reply, err = askAdmin(ctx, options, verb)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(reply), into)
}
