package main

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/restore"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/partition"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from URL --addr NODE",
		Short: "Fill a new cluster from a backup, or restore chosen users into a running one",
		Long: `Fill a new cluster from a backup, or restore chosen users into a running one.

Without --partition or --match, the cluster at --addr must be founded and empty.
It may have any regions, nodes and shards. It refuses clients until the restore
has ended. If it is interrupted, the same command goes on. With --on-nodes, the
nodes read the backup themselves, so that a larger cluster fills faster.

With either, the chosen keys are written into the cluster as new writes, each
user's at once. A user who has any of them now is left alone, unless --replace
is given, with --at. That makes the user's chosen keys exactly what they were. One
who has made or received a send since is left alone too, unless --break-sends is given.

Another cluster's backup only adds users. It needs --other-cluster and
--break-sends, and leaves alone anyone whom this cluster has erased.

It reads the backup once before it writes, so a damaged one changes nothing.
A user who has been erased since the moment is never restored.`,
		Args: cobra.NoArgs,
	}
	var place backupPlace
	var target adminTarget
	var o restore.Options
	var at, pattern, shards string
	var partitions []string
	place.addFlags(cmd, "from")
	target.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&at, "at", "latest", "the `moment`: a time such as 2027-01-08T14:30:00Z, latest, or end for each shard's own last")
	addPartitionFlag(cmd, &partitions)
	flags.StringVar(&pattern, "match", "", "restore the keys that match this `glob`")
	flags.BoolVar(&o.Replace, "replace", false, "overwrite and delete the chosen keys that a user has now; it needs --at")
	flags.BoolVar(&o.OtherCluster, "other-cluster", false, "add chosen users from another cluster's backup; it needs --break-sends, and cannot --replace")
	flags.BoolVar(&o.OthersStopped, "others-stopped", false, "finish a whole restore although an earlier run was killed, or its machine lost")
	flags.BoolVar(&o.SkipVerify, "skip-verify", false, "do not read the backup first; damage then stops the restore partway")
	addBreakSendsFlag(cmd, &o.BreakSends)
	addParallelFlag(cmd, &o.Parallel, "restore")
	flags.StringVar(&shards, "shards", "", "restore only this `range` of the backup's shards, so that machines can share a whole restore")
	flags.StringVar(&o.Scratch, "scratch", "", "the `folder` for sorting long logs and large users (default $TMPDIR)")
	onNodes := addOnNodesFlag(cmd, "parallel", "scratch")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.At, err = parseMoment(at); err != nil {
			return err
		} else if o.Replace && !flags.Changed("at") {
			return errors.New("--replace needs --at, as the latest moment may have the mistake that is to be undone: " +
				"give a time at least a second before it, or --at latest")
		}
		if o.Log = cmd.ErrOrStderr(); flags.Changed("match") {
			o.Pattern = append([]byte{}, pattern...)
		}
		for _, tag := range partitions { // a key, or a tag in its braces, stands for its partition
			o.Partitions = append(o.Partitions, partition.Of([]byte(tag)))
		}
		a, err := place.open(cmd.Context())
		if err != nil {
			return err
		}
		if *onNodes {
			o.OnNodes = &task.Place{URL: place.url}
			if _, o.OnNodes.Key, err = place.resolve(); err != nil {
				return err
			}
		}
		if shards != "" {
			if all, err := a.AllShards(cmd.Context()); err != nil {
				return err
			} else if o.Shards, err = parseShards(shards, all); err != nil {
				return err
			}
		}
		options, err := target.checkedOptions(cmd)
		if err != nil {
			return err
		}
		result, err := restore.Run(cmd.Context(), a, options, o)
		if err != nil {
			return adviseOnSends(err)
		}
		return reportRestore(cmd, result)
	}
	return cmd
}

func addBreakSendsFlag(cmd *cobra.Command, allowed *bool) {
	cmd.Flags().BoolVar(allowed, "break-sends", false, "go on although that parts some sends from the writes that made them")
}

func adviseOnSends(err error) error {
	if errors.Is(err, archive.ErrBrokenSends) {
		return fmt.Errorf("%w; leave out --at end, or accept that with --break-sends", err)
	}
	return err
}

func reportRestore(cmd *cobra.Command, r restore.Result) error {
	counted := func(n int64, noun string) string { return fmt.Sprint(n, " ", english.PluralWord(int(n), noun, "")) }
	text := fmt.Sprintf("Restored %s of %s, as of %s.", counted(r.Keys, "key"), counted(r.Users, "partition"), archive.FormatDate(r.At))
	if r.Erased > 0 {
		text += fmt.Sprintf(" Left out %d that have been erased since.", r.Erased)
	}
	if r.Unfinished > 0 {
		text += fmt.Sprintf(" The restore is not finished: %d other shards of the backup remain.", r.Unfinished)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
	if r.Lost > 0 {
		err = errors.Join(err, fmt.Errorf("left out %d keys whose values were damaged at that moment; an earlier one may have them", r.Lost))
	}
	if r.Homeless > 0 {
		err = errors.Join(err, fmt.Errorf("%d partitions have lost their homes and pins, as the backup does not name the region that was added for them", r.Homeless))
	}
	if with := "--replace"; r.Partial > 0 {
		if r.Foreign {
			with = "--other-cluster --break-sends"
		}
		err = errors.Join(err, fmt.Errorf("%d partitions, such as %.64q, were themselves being restored at that moment: restore them from another, with %s", r.Partial, r.PartialExample, with))
	}
	if r.HadNote {
		err = errors.Join(err, fmt.Errorf("left out partition %q; unless a client made it, the cluster was itself being filled at that moment, and lacked some keys", restore.NoteKey))
	}
	if r.WithSends > 0 {
		err = errors.Join(err, fmt.Errorf("left %d partitions alone, such as %.64q, as they have made or received other sends than at that moment, "+
			"and the other sides of those would stand: "+
			"if those touch no chosen key, or you will settle them yourself, add --break-sends", r.WithSends, r.SendsExample))
	}
	if r.OtherErasure > 0 {
		err = errors.Join(err, fmt.Errorf("left %d partitions alone, such as %.64q, as they have an erasure in this cluster, "+
			"and two clusters' clocks cannot tell whether it came before that moment; if you know that it did, `homestead export --from` has their keys", r.OtherErasure, r.OtherErasureExample))
	}
	if remedy := "add --replace"; r.Exist > 0 {
		if r.Foreign {
			remedy = "delete those keys first"
		}
		err = errors.Join(err, fmt.Errorf("left %d partitions alone, such as %.64q, as they have some of the chosen keys, or are half restored: %s, or narrow the choice with --match", r.Exist, r.Example, remedy))
	}
	return err
}
