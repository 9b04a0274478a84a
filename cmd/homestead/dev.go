package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

const defaultDevDir = "./homestead-dev"

func newDevCommand() *cobra.Command {
	var (
		o            dev.Options
		workloadPath string
	)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this host, with delay between its regions",
		Long: `Run a whole cluster on this host, with delay between its regions.

Each node is a process with its own ports and folder. Once every region takes
writes, DIR/cluster.json lists them. Ctrl-C stops the cluster. Run again with the
same DIR, it resumes, with the flags that it had unless you give others.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if workloadPath != "" {
				if o.Workload, err = workload.Load(workloadPath); err != nil {
					return err
				}
			}
			if !cmd.Flags().Changed("nodes") {
				o.Nodes = 0
			} else if o.Nodes == 0 {
				return fmt.Errorf("--nodes must be at least %s", cmd.Flag("nodes").DefValue)
			}
			if cmd.Flags().Changed("rtt") && o.RTT == 0 {
				return errors.New("--rtt must be more than zero, such as 1ms")
			}
			if !cmd.Flags().Changed("port") && dev.CanResume(o.Dir) {
				o.BasePort = 0
			}
			if o.HistoryBucket != "" {
				b, err := bucket.Open(o.HistoryBucket)
				if err = cmp.Or(err, bucket.CheckMarker(b)); err != nil {
					return fmt.Errorf("--history-bucket: %w", err)
				}
			}
			o.Log = cmd.ErrOrStderr()
			cluster, err := dev.Start(cmd.Context(), o)
			if err != nil {
				if cmd.Context().Err() != nil {
					return nil // stopped on request, before it was ready
				}
				return err
			}
			_, _ = fmt.Fprint(cmd.OutOrStdout(), welcome(cluster.Manifest(), o.Dir))
			<-cmd.Context().Done()
			return cluster.Stop()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", defaultDevDir, "the `folder` for the cluster's data, logs and configuration")
	flags.IntVar(&o.BasePort, "port", 7100, "the first node's client port, from which the others count up; 0 takes any free ones")
	flags.IntVar(&o.Nodes, "nodes", 3, "nodes in each region")
	bindNodeFlags(cmd, &o)
	flags.StringVar(&workloadPath, "workload", "", "take the regions, round trips, loss and jitter from this workload `file`")
	flags.DurationVar(&o.RTT, "rtt", 0, "the round trip between any two regions, a `duration` such as 1ms (default: 30 to 180 ms)")
	_ = cmd.MarkFlagDirname("dir")
	_ = cmd.MarkFlagFilename("workload", "json")
	return cmd
}

// bindNodeFlags adds the flags for a cluster's nodes that dev and bench share.
func bindNodeFlags(cmd *cobra.Command, o *dev.Options) {
	flags := cmd.Flags()
	flags.IntVar(&o.Shards, "shards", 0, "shards (default twice --nodes)")
	flags.Func("memory", "each node's memory setting, a `size` such as 256MiB (default: a quarter of the machine's, shared)", func(size string) (err error) {
		o.MemoryBytes, err = config.ParseBytes(size)
		return err
	})
	flags.BoolVar(&o.EmulatedDisks, "emulated-disks", false, "give each node a disk of its own, in memory, that writes 500 MB/s and syncs in 0.3 ms")
	flags.StringVar(&o.HistoryBucket, "history-bucket", "", "have followers keep old orders in the bucket at this `URL`")
	flags.BoolVar(&o.NoClusterPorts, "no-cluster-ports", false, "give nodes no cluster ports, so that each shows cluster clients only itself")
	flags.StringVar(&o.Binary, "binary", "", "run the nodes with this `program`, such as an earlier release (default: this one)")
}

func welcome(m *dev.Manifest, dir string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, region := range m.Regions {
		var addresses []string
		for _, n := range m.NodesIn(region) {
			addresses = append(addresses, n.Addr)
		}
		_, _ = fmt.Fprintf(table, "  %s\t%s\n", region, strings.Join(addresses, "  "))
	}
	_ = table.Flush()

	port := func(n dev.ManifestNode) string {
		_, port, _ := net.SplitHostPort(n.Addr)
		return port
	}
	// The nearest region has a write by the time it is confirmed; others may lag.
	nearest := 1 + slices.Index(m.RTTMillis[0][1:], slices.Min(m.RTTMillis[0][1:]))
	home, away := m.Nodes[0], m.NodesIn(m.Regions[nearest])[0]
	key := fmt.Sprintf("'balance:{%s/u42}'", home.Region)
	dirFlag := ""
	if dir != defaultDevDir {
		dirFlag = "--dir '" + strings.ReplaceAll(dir, "'", `'\''`) + "' "
	}
	return fmt.Sprintf(`Homestead is ready. Any node takes any key.

%s
Write in one region, lose that region, and read in another:

  redis-cli -p %s INCRBY %s 500
  homestead fault %skill %s
  redis-cli -p %s GET %s

Data and logs are in %s. Ctrl-C stops the cluster.
`, text.String(), port(home), key, dirFlag, home.Region, port(away), key, dir)
}
