package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/bench"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// benchFlags holds the flags that are not simply fields of bench.Options.
type benchFlags struct {
	cluster, workload, record string
	temporary                 dev.Options
	users, connections        int
	seconds                   float64
	noTravel, noPipeline      bool
	anyNode, shareCores       bool
	gateways                  []string
	read, part, start         string
	user, passwordFile        string
	tlsFlags
}

func newBenchCommand() *cobra.Command {
	var (
		f benchFlags
		o bench.Options
	)
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a cluster under load, time it, and check every answer",
		Long: `Put a cluster under open-loop load, time it, and check every answer.

Without --cluster, bench starts a temporary cluster on this host. Progress goes
to stderr, and the last line of stdout is the report as JSON. The exit status is
1 unless the run meets all of its workload's limits.`,
		Example: `  homestead bench --rate 20000 --users 100000 --seconds 20
  homestead bench --cluster DIR/cluster.json --workload workloads/burst.json --rate 220000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Progress = cmd.ErrOrStderr()
			if err := f.apply(cmd, &o); err != nil {
				return err
			}
			recording, err := f.run(cmd.Context(), o)
			if err != nil {
				return err
			}
			if f.record != "" {
				if err := recording.Save(f.record); err != nil {
					return err
				}
			}
			return printBenchReport(cmd, recording)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.cluster, "cluster", "", "the cluster.json `file` of a running cluster")
	flags.IntVar(&f.temporary.Nodes, "nodes", 3, "nodes in each region of the temporary cluster")
	bindNodeFlags(cmd, &f.temporary)
	flags.StringVar(&f.workload, "workload", "", "workload `file` (default: the reference workload)")
	flags.Float64Var(&o.Rate, "rate", 22_000, "operations a second at load 1")
	flags.IntVar(&f.users, "users", 0, "override the workload's number of users")
	flags.Float64Var(&f.seconds, "seconds", 0, "scale the phases and faults to this total")
	flags.DurationVar(&o.Warmup, "warmup", 10*time.Second, "unmeasured load before the first phase")
	flags.BoolVar(&o.AwaitSaving, "await-saving", true, "warm up only once the nodes have saved the preload")
	flags.BoolVar(&f.shareCores, "share-cores", false, "let the generator and this host's nodes run on the same cores")
	flags.BoolVar(&f.noTravel, "no-travel", false, "turn travel and new users off")
	flags.BoolVar(&o.Untagged, "untagged", false, "keep homes out of users' hash tags")
	flags.StringVar(&f.read, "read", "", "`level` of all reads: session (every visit carries a token), bounded or strong")
	flags.BoolVar(&f.anyNode, "any-node", false, "spread users over a region's nodes, ignoring CLUSTER SLOTS")
	flags.StringArrayVar(&f.gateways, "gateway", nil, "send a region's load through `REGION=ADDR`; repeat for every region")
	flags.BoolVar(&f.temporary.Gateways, "gateways", false, "give each region of the temporary cluster a gateway, and send its load through that")
	flags.BoolVar(&f.noPipeline, "no-pipeline", false, "keep one request at a time on each connection")
	flags.IntVar(&f.connections, "connections", 5000, "how many unpipelined connections; implies --no-pipeline")
	flags.BoolVar(&o.Harsh, "harsh-clients", false, "go back to a node or region as soon as it starts, and open more connections than applications would")
	f.bindTLS(cmd)
	flags.StringVar(&f.user, "user", "", "the user to log in as")
	flags.StringVar(&f.passwordFile, "password-file", "", "`file` that holds the user's password (default $"+passwordVariable+")")
	flags.StringVar(&f.part, "part", "0/1", "generate share `i/n` of the users, with i from 0")
	flags.StringVar(&o.Part.Region, "region", "", "this generator sits in one region, and --part divides that region's users")
	flags.BoolVar(&o.Reuse, "reuse", false, "check an earlier run's preload, and write only what has changed")
	flags.StringVar(&o.Name, "run", "", "a new `name` that all parts share, to begin together once all have loaded")
	flags.StringVar(&f.start, "start", "", "`time` at which all parts begin the warm-up, as RFC 3339 or Unix seconds")
	flags.BoolVar(&o.ExternalFaults, "external-faults", false, "someone else causes the workload's faults, on time")
	flags.StringVar(&f.record, "record", "", "save the histograms in this `file`, for \"bench merge\"")
	flags.StringVar(&o.ProfileDir, "profile", "", "save profiles of the measurement, all nodes' merged, in this `folder`")
	for _, name := range []string{"nodes", "shards", "memory", "emulated-disks", "no-cluster-ports", "binary", "gateways"} {
		cmd.MarkFlagsMutuallyExclusive("cluster", name)
	}
	cmd.MarkFlagsMutuallyExclusive("run", "start")
	cmd.MarkFlagsMutuallyExclusive("any-node", "gateway", "gateways")
	cmd.AddCommand(newBenchMergeCommand(), newBenchMachineCommand())
	return cmd
}

// apply turns the flags into options, and checks them before anything starts.
func (f *benchFlags) apply(cmd *cobra.Command, o *bench.Options) (err error) {
	given := cmd.Flags().Changed
	for _, name := range []string{"gateway", "ca-file", "cert-file", "user", "password-file", "reuse", "part", "region", "external-faults"} {
		if given(name) && f.cluster == "" {
			return fmt.Errorf("--%s needs --cluster", name)
		}
	}
	if o.Workload = workload.Reference(); f.workload != "" {
		if o.Workload, err = workload.Load(f.workload); err != nil {
			return err
		}
	}
	if given("users") {
		o.Workload.Users = f.users
	}
	if given("seconds") {
		o.Workload.SetSeconds(f.seconds)
	}
	if f.noTravel {
		o.Workload.StayHome()
	}
	if f.noPipeline || given("connections") {
		if o.Unpipelined = f.connections; f.connections < 1 {
			return errors.New("--connections must be at least 1")
		}
	}
	level, known := map[string]driver.Level{"": driver.Default, "session": driver.Default, "bounded": driver.Bounded, "strong": driver.Strong}[f.read]
	if !known {
		return errors.New("--read must be session, bounded or strong")
	}
	o.ReadLevel, o.Tokens, o.Target.FollowSlots = level, f.read == "session", !f.anyNode
	if err := errors.Join(f.applyPart(o), f.applyCredentials(&o.Target)); err != nil {
		return err
	}
	return o.Check()
}

func (f *benchFlags) applyPart(o *bench.Options) error {
	index, count, _ := strings.Cut(f.part, "/")
	var badIndex, badCount error
	o.Part.Index, badIndex = strconv.Atoi(index)
	o.Part.Count, badCount = strconv.Atoi(count)
	if badIndex != nil || badCount != nil || o.Part.Count < 1 {
		return errors.New("--part must be i/n, with i from 0 to n-1")
	}
	if unix, err := strconv.ParseInt(f.start, 10, 64); err == nil {
		o.Start = time.Unix(unix, 0)
	} else if o.Start, err = time.Parse(time.RFC3339, f.start); err != nil && f.start != "" {
		return errors.New("--start must be an RFC 3339 time or Unix seconds")
	}
	if f.start != "" && time.Until(o.Start) < 0 {
		return errors.New("--start is in the past")
	}
	return nil
}

func (f *benchFlags) applyCredentials(target *driver.Target) (err error) {
	protocol := driver.Homestead{User: f.user}
	if f.passwordFile != "" {
		password, err := os.ReadFile(f.passwordFile)
		if err != nil {
			return err
		}
		protocol.Password = strings.TrimRight(string(password), "\r\n")
	} else if f.cluster != "" { // a temporary cluster has no password
		protocol.Password = os.Getenv(passwordVariable)
	}
	target.Protocol = protocol
	target.TLS, err = f.tlsConfig()
	return err
}

func (f *benchFlags) run(ctx context.Context, o bench.Options) (_ *results.Recording, err error) {
	gateways := map[string][]string{}
	for _, gateway := range f.gateways {
		region, addr, ok := strings.Cut(gateway, "=")
		if !ok {
			return nil, fmt.Errorf("--gateway %q must be REGION=ADDR", gateway)
		}
		gateways[region] = append(gateways[region], addr)
	}
	manifest := f.cluster
	if manifest == "" {
		var (
			dir     string
			cluster *dev.Cluster
		)
		if f.temporary.EmulatedDisks {
			dir = dev.MemoryDir
		}
		if dir, err = os.MkdirTemp(dir, "homestead-bench-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
		_, _ = fmt.Fprintln(o.Progress, "starting a temporary cluster in", dir)
		f.temporary.Dir, f.temporary.Workload, f.temporary.Log, f.temporary.TLS = dir, o.Workload, o.Progress, f.useTLS
		if cluster, err = dev.Start(ctx, f.temporary); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, cluster.Stop()) }()
		manifest, gateways = cluster.ManifestPath(), cluster.Manifest().GatewayAddrs()
		if o.Target.TLS, err = cluster.Manifest().ClientTLS(); err != nil {
			return nil, err
		}
	}
	if err := o.UseCluster(manifest, gateways); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(o.Threads())
	openfiles.GrowTable()
	if whole := o.Part.Count == 1 && o.Part.Region == ""; whole && !f.shareCores { // parts would all take the same ones
		o.OwnCores = o.Cores()
	}
	return bench.Run(ctx, o)
}

func newBenchMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Report on a run from the files that its generators saved with --record",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			merged, err := results.MergeFiles(paths)
			if err != nil {
				return err
			}
			return printBenchReport(cmd, merged)
		},
	}
}

func printBenchReport(cmd *cobra.Command, recording *results.Recording) error {
	report := recording.Report()
	if err := report.Print(cmd.OutOrStdout()); err != nil {
		return err
	}
	if !report.Pass {
		os.Exit(1) // an error message would follow the JSON, which must come last
	}
	return nil
}
