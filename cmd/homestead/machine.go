package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/machine"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

func newBenchMachineCommand() *cobra.Command {
	var (
		o      machine.Options
		listen string
		peers  []string
		writes writeProbeFlags
	)
	cmd := &cobra.Command{
		Use:   "machine",
		Short: "Time this machine's timers, processor, disk and links, to tell whether a run on it counts",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, peer := range peers {
				addr, expected, _ := strings.Cut(peer, "=")
				trip, err := time.ParseDuration(expected)
				if err != nil {
					return fmt.Errorf("--peer %q must be ADDR=ROUND_TRIP, such as east-1.example.com:7200=60ms", peer)
				}
				o.Peers = append(o.Peers, machine.Peer{Addr: addr, RoundTrip: trip})
			}
			if o.Duration < time.Second {
				return errors.New("--for must be at least 1s")
			}
			probe := probeMachine
			if writes.cluster != "" {
				probe = writes.probe
			}
			report, err := probe(cmd.Context(), listen, o)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprint(cmd.OutOrStdout(), report); err != nil || len(report.Faults()) == 0 {
				return err
			}
			return errors.New("this machine misses its limits")
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&o.Duration, "for", 10*time.Second, "how long to time it")
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` on the disk to time")
	flags.StringVar(&listen, "listen", "", "echo to other machines at this `address`")
	flags.StringArrayVar(&peers, "peer", nil, "time the link to `ADDR=ROUND_TRIP`, where another listens; may be repeated")
	flags.StringVar(&writes.cluster, "cluster", "", "time bare writes instead, among the machines of this cluster.json `file`")
	flags.StringVar(&writes.node, "node", "", "the `name` of this machine's node in that file")
	flags.StringVar(&writes.workload, "workload", "", "the workload `file` whose writes to imitate (default: the reference workload)")
	flags.Float64Var(&writes.rate, "rate", 22_000, "that workload's operations a second at load 1")
	cmd.MarkFlagsRequiredTogether("cluster", "node")
	cmd.MarkFlagsMutuallyExclusive("cluster", "peer")
	return cmd
}

func probeMachine(ctx context.Context, listen string, o machine.Options) (*machine.Report, error) {
	if listen != "" {
		listener, err := net.Listen("tcp", listen)
		if err != nil {
			return nil, err
		}
		defer machine.Echo(listener)()
	}
	return machine.Probe(ctx, o)
}

type writeProbeFlags struct {
	cluster, node, workload string
	rate                    float64
}

func (f *writeProbeFlags) probe(ctx context.Context, listen string, o machine.Options) (*machine.Report, error) {
	_, port, err := net.SplitHostPort(listen)
	if err != nil {
		return nil, errors.New("--cluster needs --listen, with a port that is the same on all machines")
	}
	if !(f.rate >= 1 && f.rate <= 1e9) {
		return nil, errors.New("--rate must be from 1 to 1e9")
	}
	w := machine.WriteOptions{Workload: workload.Reference(), Rate: f.rate, Warmup: 10 * time.Second}
	if f.workload != "" {
		if w.Workload, err = workload.Load(f.workload); err != nil {
			return nil, err
		}
	}
	manifest, err := dev.ReadManifest(f.cluster)
	if err != nil {
		return nil, err
	}
	if w.Self = slices.IndexFunc(manifest.Nodes, func(n dev.ManifestNode) bool { return n.Name == f.node }); w.Self < 0 {
		return nil, fmt.Errorf("%s has no node %q", f.cluster, f.node)
	}
	for _, node := range manifest.Nodes {
		host, _, err := net.SplitHostPort(node.Addr)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.cluster, err)
		}
		member := machine.Member{Addr: net.JoinHostPort(host, port), Region: node.Region}
		if slices.ContainsFunc(w.Members, func(m machine.Member) bool { return m.Addr == member.Addr }) {
			return nil, fmt.Errorf("%s has two nodes on %s, and each needs a machine of its own", f.cluster, host)
		}
		w.Members = append(w.Members, member)
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	return machine.ProbeWrites(ctx, listener, o, w)
}
