package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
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
		Short: "Show who can read and write, what is wrong, and what to do",
		Long: `Show who can read and write, what is wrong, and what to do.

It gets the list of nodes from the node or gateway at --addr, and then asks each
of them. The exit status is 1 unless the whole cluster is healthy, any backup
is keeping up, and no restore is keeping clients away.`,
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
				_, err = fmt.Fprint(cmd.OutOrStdout(), cluster.Text(target.credentialFlags()...))
			}
			if err == nil && !cluster.Healthy {
				return errors.New("the cluster is not healthy")
			} else if err == nil && cluster.Restoring() {
				return errors.New("a restore is unfinished")
			} else if err == nil && cluster.Backup.Fails() {
				return errors.New("the backup is failing")
			}
			return err
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with a record for each node")
	return cmd
}

func askCluster(ctx context.Context, options redis.Options) (status.Cluster, error) {
	roster, err := askRoster(ctx, options)
	if err != nil {
		return status.Cluster{}, err
	}
	nodes, errs := askEach[status.Node](ctx, options, roster.Addrs(), "STATUS")
	answers := make([]status.Answer, len(nodes))
	for i := range nodes {
		answers[i] = status.Answer{Status: nodes[i], Err: errs[i]}
	}
	cluster := status.Summarize(roster, answers)
	probes, _ := askEach[status.Probe](ctx, options, cluster.Probers(), "PROBE")
	cluster.JudgeService(probes)
	return cluster, ctx.Err()
}

// askRoster turns to the nodes, if the process at the address may lack a region that has been added.
func askRoster(ctx context.Context, options redis.Options) (roster status.Roster, err error) {
	if err = askJSON(ctx, options, "NODES", &roster); err != nil {
		return roster, fmt.Errorf("%s: %w", options.Addr, err)
	} else if findMoved(ctx, options, roster); roster.Whole {
		return roster, nil
	}
	others, _ := askEach[status.Roster](ctx, options, roster.Addrs(), "NODES") // the caller meets any silent node again
	for _, other := range others {
		known := func(region string) bool {
			return slices.Contains(roster.Regions, region) || roster.Stages[region] != ""
		}
		if other.Cluster == roster.Cluster && len(slices.DeleteFunc(slices.Clone(other.Regions), known)) > 0 {
			roster = other
		}
	}
	return roster, nil
}

// findMoved corrects the addresses of nodes that have moved since the roster's process read its file.
// The directory of a restored cluster has the original's nodes at first, so the file has the first word.
func findMoved(ctx context.Context, options redis.Options, roster status.Roster) {
	var asking errgroup.Group
	asking.SetLimit(statusParallel)
	for i := range roster.Nodes {
		member, options := &roster.Nodes[i], options
		isAt := func(addr string) bool {
			var node status.Node
			options.Addr = addr
			return askJSON(ctx, options, "STATUS", &node) == nil && node.Node == member.Name && node.Founding == roster.Founding
		}
		asking.Go(func() error {
			if member.Announced != "" && !isAt(member.Addr) && isAt(member.Announced) {
				member.Addr = member.Announced
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
}

// askEach returns the answer of the process at each address, or why there is none.
func askEach[T any](ctx context.Context, options redis.Options, addrs []string, verb string) ([]T, []error) {
	answers, errs := make([]T, len(addrs)), make([]error, len(addrs))
	var asking errgroup.Group
	asking.SetLimit(statusParallel)
	for i, addr := range addrs {
		asking.Go(func() error {
			options := options
			options.Addr = addr
			errs[i] = askJSON(ctx, options, verb, &answers[i])
			return nil
		})
	}
	_ = asking.Wait() // each has its own error
	return answers, errs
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
