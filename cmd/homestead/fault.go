package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

func newFaultCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault VERB [TARGET...]",
		Short: "Break or mend part of a dev cluster",
		Long: `Break or mend part of a dev cluster. The fault is in force when this returns.

A TARGET is a node's name, a region, or region/index, counted from 0:

  kill TARGET...      end with SIGKILL, keeping the data
  power-off TARGET... kill, and drop the marks that a node keeps in memory
  wipe TARGET...      kill, and erase the data
  start TARGET...     launch again, without waiting for readiness
  reboot TARGET...    power off, and start
  pause TARGET...     freeze with SIGSTOP
  stall TARGET... S   freeze for moments, that add up to the share S of the time, such as 0.05
  resume TARGET...    thaw, and end any stalls
  spawn REGION...     start a new node in each, on standby for "homestead nodes add"

A and B are regions, and "A B" may be written A:B:

  cut A [B]           lose all traffic between A and B, or all other regions
  cut-from A [B]      lose only what A sends
  cut-to A [B]        lose only what A is sent
  cap A B RATE        limit each direction to RATE bytes a second, such as 2MB
  heal [A [B]]        end the cuts and caps of a link, of a region, or everywhere`,
		Example: `  homestead fault kill us-west-1
  homestead fault cut eu-west eu-north
  homestead fault heal`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return fmt.Errorf("name a fault: %s", strings.Join(dev.Verbs, ", "))
			}
			return nil
		},
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) == 0 {
				return dev.Verbs, cobra.ShellCompDirectiveNoFileComp
			}
			var targets []string
			if m, err := dev.ReadManifest(filepath.Join(dir, dev.ManifestName)); err == nil {
				targets = slices.Clone(m.Regions)
				for _, n := range m.Nodes {
					targets = append(targets, n.Name)
				}
			}
			return targets, cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(_ *cobra.Command, args []string) error { return dev.Fault(dir, args[0], args[1:]...) },
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDevDir, "the dev cluster's `folder`")
	_ = cmd.MarkFlagDirname("dir")
	return cmd
}
