package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node"
	"github.com/homestead-db/homestead/internal/node/config"
)

func newRestoreFoldersCommand() *cobra.Command {
	var from, given string
	cmd := &cobra.Command{
		Use:   "restore-folders --from FOLDER [--founding ID] CONFIG...",
		Short: "Fill stopped nodes' empty folders with copies of a cluster's folders",
		Long: `Fill stopped nodes' empty folders with copies of a cluster's folders.

Each CONFIG is a node's homestead.toml, and FOLDER has that node's copy under its name.
The restored folders get a new founding id. They therefore ignore the cluster that was
copied, even if it still runs, and refuse its session tokens.

All nodes of one restore need the same id. Run the command on one machine without
--founding, and give the id that it prints to the command on every other machine.
Run it as the user that runs the nodes.`,
		Example: "  homestead restore-folders --from /mnt/backup /etc/homestead/homestead.toml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			id := founding.NewRestoredID(rand.Uint64())
			if cmd.Flags().Changed("founding") {
				number, err := strconv.ParseUint(given, 16, 64)
				if id = founding.ID(number); err != nil || id != founding.NewRestoredID(number) {
					return fmt.Errorf("%q is not a founding id that restore-folders has printed", given)
				}
			}
			nodes := make([]*config.Process, len(paths))
			for i, path := range paths {
				if nodes[i], err = config.Load(path); err != nil {
					return err
				}
			}
			out := cmd.OutOrStdout()
			err = node.RestoreFolders(cmd.Context(), nodes, from, id, func(p *config.Process) {
				_, _ = fmt.Fprintf(out, "Restored %s into %s, with the founding %v.\n", p.Self.Name, p.Dir, id)
			})
			if err == nil && given == "" {
				_, err = fmt.Fprintf(out, "Restore any other nodes of this backup with --founding %v.\n", id)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the `folder` that has a copy of each node's folder, under the node's name")
	cmd.Flags().StringVar(&given, "founding", "", "the `id` that the command printed for this restore's first nodes")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	return cmd
}
