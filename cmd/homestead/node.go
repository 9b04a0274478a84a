package main

import (
	"fmt"
	"os/signal"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/node"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/sys/diskem"
)

func newNodeCommand() *cobra.Command {
	return newProcessCommand("node", "Run a node, which stores data and serves clients")
}

func newGatewayCommand() *cobra.Command {
	return newProcessCommand("gateway", "Run a gateway, which serves clients and stores nothing")
}

func newProcessCommand(kind, summary string) *cobra.Command {
	var path string
	var checkOnly bool
	var disk dev.SlowDisk
	cmd := &cobra.Command{
		Use:   kind + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The first must not end a process that has yet to listen for it. A log that has lost its reader sends the second.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			p, err := config.Load(path)
			if err != nil {
				return err
			}
			if p.IsGateway() != (kind == "gateway") {
				return fmt.Errorf("%s does not configure a %s", path, kind)
			}
			if err := node.Check(p); err != nil && (checkOnly || !node.WaitsOut(err)) {
				return err
			}
			if checkOnly {
				if err := node.CheckPaths(p); err != nil {
					return err
				}
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s is a valid configuration of the %s %s.\n", path, kind, p.Self.Name)
				return err
			}
			p.SyncDelay = disk.Delays()
			if disk.Emulated {
				defer diskem.Start()()
				p.FS = diskem.FS(vfs.Default)
			}
			logger := node.NewLogger(cmd.ErrOrStderr(), p.Cluster, kind, p.Self.Name)
			return node.Run(cmd.Context(), p, version(), logger)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the `file` that \"homestead init\" wrote for this process")
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only check the configuration, the files that it names, the folder, every path that will be written, and the limit on open files")
	cmd.Flags().DurationVar(&disk.Sync, "emulate-sync", 0, "for \"homestead dev\"")
	cmd.Flags().DurationVar(&disk.Stall, "emulate-stall", 0, "for \"homestead dev\"")
	cmd.Flags().BoolVar(&disk.Emulated, "emulate-disk", false, "for \"homestead dev\"")
	for _, name := range []string{"emulate-sync", "emulate-stall", "emulate-disk"} {
		cobra.CheckErr(cmd.Flags().MarkHidden(name))
	}
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}
