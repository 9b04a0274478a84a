package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/restore"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/transfer/export"
)

type exportFlags struct {
	cluster                       adminTarget
	place                         backupPlace
	at, match, format, path, rate string
	partitions                    []string
	replace, breakSends           bool
}

func newExportCommand() *cobra.Command {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export --addr NODE | --from URL [--at TIME]",
		Short: "Write keys out as JSON lines or for redis-cli --pipe, as of one moment",
		Long: `Write keys out as JSON lines or for redis-cli --pipe, as of one moment.

It reads a running cluster, or a backup. The export has every write that was
confirmed before its moment, and no half of a transaction. It fails if a send was
under way at that moment, as no key has it, unless you give --break-sends.

To read a running cluster it needs room for a compressed copy of the chosen
data, beside --out or else in $TMPDIR. An export from a backup to a file can be
interrupted, unless it is --at end: run the same command again.`,
		Example: `  homestead export --addr 10.1.0.1:7100 --partition u42
  homestead export --from file:///backups --format resp | redis-cli --pipe`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.cluster.addFlags(cmd)
	f.place.addFlags(cmd, "from")
	flags := cmd.Flags()
	delete(flags.Lookup("addr").Annotations, cobra.BashCompOneRequiredFlag)
	flags.StringVar(&f.at, "at", "", "the backup's moment, a `time` such as 2027-01-08T14:30:00Z (default latest)")
	addPartitionFlag(cmd, &f.partitions)
	flags.StringVar(&f.match, "match", "", "export only the keys that fit this `pattern`, as for SCAN")
	flags.StringVar(&f.format, "format", "jsonl", "jsonl, or resp for redis-cli --pipe")
	flags.StringVar(&f.path, "out", "", "the `file` to write (default standard output)")
	flags.BoolVar(&f.replace, "replace", false, "overwrite that file if it exists")
	flags.StringVar(&f.rate, "rate", backup.DefaultRate, "the most to read from each node of a running cluster in a second, as a `size`")
	addBreakSendsFlag(cmd, &f.breakSends)
	cmd.MarkFlagsOneRequired("addr", "from")
	cmd.MarkFlagsMutuallyExclusive("addr", "from")
	return cmd
}

func (f *exportFlags) run(cmd *cobra.Command) (err error) {
	o := export.Options{Match: f.match, BreakSends: f.breakSends, Format: export.Formats[f.format], Log: cmd.ErrOrStderr()}
	if o.Format == nil {
		return fmt.Errorf("--format is %q, and must be jsonl or resp", f.format)
	} else if f.at != "" && f.place.url == "" {
		return errors.New("--at needs a backup to read, which --from names")
	}
	output, scratch := export.ToStream(cmd.OutOrStdout()), os.TempDir()
	if f.path != "" {
		scratch = filepath.Dir(f.path)
		if output, err = export.ToFile(f.path, f.job(), f.replace); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	remove := func() error { return nil }
	if f.place.url != "" {
		o.Moment, err = f.readBackup(cmd, output)
	} else {
		o.Moment, remove, err = f.capture(cmd, scratch)
	}
	if err != nil {
		return err
	} else if f.place.url != "" {
		defer o.Moment.Hold(cmd.Context(), o.Log)()
	}
	if o.Moment.Scratch = scratch; len(f.partitions) > 0 {
		o.Expected = f.names()
	}
	if !f.breakSends {
		err = adviseOnSends(f.checkEnds(cmd.Context(), o.Moment))
	}
	if err == nil {
		err = export.Run(cmd.Context(), o, output)
	}
	return errors.Join(err, remove())
}

// job names the export for a run that resumes it, or is empty if none may. A running cluster moves on, and so do a backup's ends.
func (f *exportFlags) job() string {
	const layout = "2" // of the state file: the first had no sends
	if f.place.url == "" || f.at == "end" {
		return ""
	}
	return fmt.Sprintf("%q", []any{layout, f.place.url, f.at, f.partitions, f.match, f.format})
}

// checkEnds fails if the shards' ends may part a send from its write. That can be ruled out only by reading every user.
func (f *exportFlags) checkEnds(ctx context.Context, m *archive.Moment) error {
	if f.at == "end" && len(f.partitions) > 1 && len(m.ShardsRead()) > 1 {
		return fmt.Errorf("%w, which may part a send between the chosen users from the write that made it", archive.ErrBrokenSends)
	}
	return m.CheckSends(ctx)
}

// names returns the partitions to read, or none for all.
func (f *exportFlags) names() (names [][]byte) {
	for _, tag := range f.partitions {
		names = append(names, partition.Of([]byte(tag)))
	}
	if name, ok := command.PartitionOfPattern([]byte(f.match)); ok && len(names) == 0 {
		return [][]byte{name, []byte(restore.NoteKey)} // which tells a user without keys from one who has yet to be restored
	}
	return names
}

func (f *exportFlags) readBackup(cmd *cobra.Command, output *export.Output) (*archive.Moment, error) {
	at, err := parseMoment(f.at)
	if err != nil {
		return nil, err
	}
	if earlier, resumes := output.Resumes(); resumes {
		if cmd.PrintErrf("Resuming the export to %s.\n", f.path); at == archive.Latest {
			at = earlier
		}
	}
	a, err := f.place.open(cmd.Context())
	if err != nil {
		return nil, err
	}
	return a.At(cmd.Context(), at, f.names())
}

func (f *exportFlags) capture(cmd *cobra.Command, scratch string) (_ *archive.Moment, remove func() error, err error) {
	cluster, err := dialStreams(cmd, &f.cluster, f.rate)
	if err != nil {
		return nil, nil, err
	}
	defer cluster.Close()
	return backup.Capture(cmd.Context(), cluster, f.names(), scratch, cmd.ErrOrStderr())
}
