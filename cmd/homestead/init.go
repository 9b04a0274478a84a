package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/node/config"
)

func newInitCommand() *cobra.Command {
	var (
		out                 string
		example, kubernetes bool
	)
	cmd := &cobra.Command{
		Use:   "init DESCRIPTION",
		Short: "Generate every node's and gateway's configuration and certificates",
		Long: `Generate every node's and gateway's configuration and certificates from one
description of the cluster.

Run it again, with the same --out, to add or leave out nodes, to change users,
addresses or round trips, or to renew certificates. The cluster keeps its identity and its secrets.
The certificates of a node or gateway that is left out are revoked.`,
		Example: `  homestead init --example > cluster.toml
  homestead init cluster.toml`,
		Args: func(cmd *cobra.Command, args []string) error {
			if !example && len(args) != 1 {
				return fmt.Errorf("name one description of the cluster (%q prints one to start from)", "homestead init --example")
			}
			return cobra.MaximumNArgs(1)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if example {
				text := config.ExampleDescription
				if kubernetes {
					text = config.KubernetesExample()
				}
				_, err := fmt.Fprint(cmd.OutOrStdout(), text)
				return err
			}
			generated, err := config.Generate(args[0], out)
			if err != nil {
				return err
			}
			next := "Copy each to its host, and start it there, as in:\n\n  homestead node --config " + filepath.Join(out, generated.Members[0], config.FileName)
			if len(generated.Manifests) > 0 {
				next = "Apply each region's manifests in its Kubernetes cluster, as in:\n\n  kubectl apply --server-side -f " + generated.Manifests[0]
			} else if kubernetes {
				return fmt.Errorf("wrote the folders, but no manifests, as %s has no [kubernetes]: see %q", args[0], "homestead init --example --kubernetes")
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `Wrote a folder for each of %d nodes and gateways in %s.
%s

If the cluster is new, then give it the order "homestead found", once.
Keep %[2]s, and keep it private: it holds the cluster's secrets.
`, len(generated.Members), out, next)
			if err == nil && generated.NewBackupKey {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
Drew a new key for the backups, %s. Keep a copy of it away from the cluster.
`, filepath.Join(out, config.BackupKeyFileName))
			}
			if err == nil && generated.LacksClusterPorts {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
The nodes have no cluster ports, so each cluster client sends all its requests through one node.
To change that, let clients reach the port %d above each node's own, and set cluster_ports = true.
`, config.ClusterPortOffset)
			}
			if err == nil && generated.LargestRegion > max(generated.Shards, topology.CellSize) {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
A region has %d nodes, but the description has only %d shards, and a node that leads none serves no read.
If the cluster is running, and has not been split since, double them with "homestead shards split".
`, generated.LargestRegion, generated.Shards)
			}
			if err == nil && generated.Apart {
				_, err = fmt.Fprint(cmd.OutOrStdout(), `
Every node's address has changed, so these processes will not talk to any that run on the former files.
That suits a copy, or a cluster that is stopped. For a rolling restart, give one node its former
address and run init again. Change that one in a second round.
`)
			}
			if err == nil && len(generated.NewRegions) > 0 {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
These regions are new: %s. Each takes no part until "homestead regions add".
If the cluster has yet to be founded, run init into a new folder instead.
`, strings.Join(generated.NewRegions, ", "))
			}
			if err == nil && len(generated.GoneRegions) > 0 {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
These regions are no longer described: %s. Each counts until "homestead regions remove" has ended,
so see that it has before you copy these folders.
`, strings.Join(generated.GoneRegions, ", "))
			}
			if err == nil && len(generated.Removed) > 0 {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), `
Revoked the certificates of: %s.
Each node and gateway refuses them once it has its new folder, without a restart.
`, strings.Join(generated.Removed, ", "))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&out, "out", "homestead-config", "the `folder` to write")
	cmd.Flags().BoolVar(&example, "example", false, "print an example description instead")
	cmd.Flags().BoolVar(&kubernetes, "kubernetes", false, "write manifests for Kubernetes, as any description with [kubernetes] does; with --example, print such a one")
	_ = cmd.MarkFlagDirname("out")
	return cmd
}
