package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node"
	"github.com/homestead-db/homestead/internal/node/config"
)

func newRestoreFoldersCommand() *cobra.Command {
	var from, givenText string
	var inPlace bool
	cmd := &cobra.Command{
		Use:   "restore-folders (--from FOLDER | --in-place) [--founding ID] CONFIG...",
		Short: "Start a cluster again from copies of its folders, or from those of v0.6.0 or older",
		Long: `Start a cluster again from copies of its folders, or from those of v0.6.0 or older.

Each CONFIG is a stopped node's homestead.toml. The restored folders get a new founding id.
They therefore ignore all other copies of the cluster, even one that still runs, and refuse
its session tokens.

With --from, the node's folder must be empty, and FOLDER has its copy under the node's name.

With --in-place, the node keeps the folder that it has, which must be its latest. A folder in
the format of v0.6.0 or older opens only after this, and then no earlier release can use it.
If the command is interrupted, run it again.

All nodes of one restore need the same id. Run the command on one machine without
--founding, and give the id that it prints to the command on every other machine.
Run it as the user that runs the nodes.`,
		Example: `  homestead restore-folders --from /mnt/backup /etc/homestead/homestead.toml
  homestead restore-folders --in-place /etc/homestead/homestead.toml`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			var given founding.ID
			if cmd.Flags().Changed("founding") {
				number, err := strconv.ParseUint(givenText, 16, 64)
				if given = founding.ID(number); err != nil || !given.IsRestored() {
					return fmt.Errorf("%q is not a founding id that restore-folders has printed", givenText)
				}
			}
			nodes := make([]*config.Process, len(paths))
			for i, path := range paths {
				if nodes[i], err = config.Load(path); err != nil {
					return err
				}
			}
			out, id := cmd.OutOrStdout(), cmp.Or(given, founding.NewRestoredID(rand.Uint64()))
			report := func(p *config.Process, id founding.ID) {
				if id == 0 {
					_, _ = fmt.Fprintf(out, "%s has no data in %s. If its volume is not mounted, mount it, and run this again.\n", p.Self.Name, p.Dir)
					return
				}
				_, _ = fmt.Fprintf(out, "Restored %s into %s, with the founding %v.\n", p.Self.Name, p.Dir, id)
			}
			if inPlace {
				id, err = node.RestoreInPlace(cmd.Context(), nodes, given, id, report)
			} else {
				err = node.RestoreFolders(cmd.Context(), nodes, from, id, func(p *config.Process) { report(p, id) })
			}
			if err == nil && given == 0 {
				_, err = fmt.Fprintf(out, "Restore any other nodes of this cluster with --founding %v.\n", id)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the `folder` that has a copy of each node's folder, under the node's name")
	cmd.Flags().BoolVar(&inPlace, "in-place", false, "restore the folders that the nodes have")
	cmd.Flags().StringVar(&givenText, "founding", "", "the `id` that the command printed for this restore's first nodes")
	cmd.MarkFlagsOneRequired("from", "in-place")
	cmd.MarkFlagsMutuallyExclusive("from", "in-place")
	return cmd
}
