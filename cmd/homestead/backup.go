package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Back a running cluster up to a folder or an S3 bucket, and look after its backups",
		Long: `Back a running cluster up to a folder or an S3 bucket, and look after its backups.

A URL is file:///absolute/folder, or s3://bucket/prefix?endpoint=https://host with
its keys in $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY. A folder takes backups
only once you have created the empty file homestead-bucket in it. To have the nodes
back themselves up all the time, add [backup] to the cluster's description instead.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newBackupCreateCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupPruneCommand())
	return cmd
}

// A backupPlace is the bucket that a command works on.
type backupPlace struct{ url, keyFile string }

// addFlags calls the URL's flag by a name, and takes the other of "to" and "from" for it too.
func (p *backupPlace) addFlags(cmd *cobra.Command, name string) {
	flags, other := cmd.Flags(), map[string]string{"to": "from", "from": "to"}[name]
	flags.StringVar(&p.url, name, "", "the backup's `URL`: file:///folder or s3://bucket/prefix?endpoint=https://host")
	flags.StringVar(&p.keyFile, "key-file", "", "the `file` with the key of an encrypted backup, as 64 hexadecimal digits")
	if cmd.Name() == "list" || cmd.Name() == "verify" || cmd.Name() == "prune" {
		flags.StringVar(&p.url, other, "", "")
		cobra.CheckErr(flags.MarkHidden(other))
		cmd.MarkFlagsMutuallyExclusive(name, other)
	}
}

func (p *backupPlace) resolve() (b bucket.Bucket, key []byte, err error) {
	if p.url == "" {
		return nil, nil, errors.New("the backup's URL is missing: see --help")
	} else if b, err = bucket.Open(p.url); err == nil && p.keyFile != "" {
		key, err = config.ReadBackupKey(p.keyFile)
	}
	return b, key, err
}

func (p *backupPlace) open(ctx context.Context) (*archive.Archive, error) {
	b, key, err := p.resolve()
	if err != nil {
		return nil, err
	}
	return archive.Open(ctx, archive.Existing(b), key)
}

// parseMoment reads --at.
func parseMoment(text string) (stream.Date, error) {
	switch text {
	case "", "latest":
		return archive.Latest, nil
	case "end":
		return archive.Ends, nil
	}
	t, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
	if err != nil {
		return 0, fmt.Errorf("--at is %q, and must be latest, end, or a time with its zone such as 2027-01-08T14:30:00Z", text)
	} else if !stream.DateOf(t).Time().Equal(t) {
		return 0, fmt.Errorf("--at is %q, and no backup has the year %d", text, t.Year())
	}
	return stream.DateOf(t), nil
}

// addPartitionFlag adds --partition. The empty tag is that of the empty key.
func addPartitionFlag(cmd *cobra.Command, tags *[]string) {
	cmd.Flags().StringArrayVar(tags, "partition", nil, cmd.Name()+" only the user with this hash `tag`, for which any of their keys can stand; it may be repeated")
	cobra.CheckErr(cmd.Flags().SetAnnotation("partition", mayBeEmpty, nil))
}

// parseShards reads --shards, which lets several machines share a job.
func parseShards(text string, all []topology.Shard) ([]topology.Shard, error) {
	if text == "" {
		return all, nil
	}
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.Atoi(from)
	last, badLast := strconv.Atoi(to)
	if badFirst != nil || badLast != nil || first < 0 || first > last || last >= len(all) {
		return nil, fmt.Errorf("--shards is %q, and must be a range within 0-%d", text, len(all)-1)
	}
	return all[first : last+1], nil
}

// checkedOptions is options, once the target has been found to take an operator's requests.
func (a *adminTarget) checkedOptions(cmd *cobra.Command) (redis.Options, error) {
	options, err := a.options(cmd)
	if err != nil {
		return options, err
	} else if _, err := askAdmin(cmd.Context(), options, "NODES"); err != nil {
		return options, fmt.Errorf("%s: %w", options.Addr, err)
	}
	return options, nil
}

func addParallelFlag(cmd *cobra.Command, parallel *int, verb string) {
	cmd.Flags().IntVar(parallel, "parallel", 0, "the `number` of shards to "+verb+" at once (default two for each core, within a quarter of the memory)")
	*parallel = backup.Parallel(config.MachineMemoryBytes())
}

// addOnNodesFlag adds --on-nodes, which leaves some other flags nothing to say. It spreads the data's traffic over
// a region's nodes, and is off because they must be sent the keys. Turn it on when the command's own machine
// is the limit. journal/decisions/work-on-the-nodes.md has the figures.
func addOnNodesFlag(cmd *cobra.Command, excluded ...string) *bool {
	onNodes := cmd.Flags().Bool("on-nodes", false, "have the nodes in the region of --addr move the data; they are sent the backup's key and the bucket's")
	for _, other := range excluded {
		cmd.MarkFlagsMutuallyExclusive("on-nodes", other)
	}
	return onNodes
}

func dialStreams(cmd *cobra.Command, target *adminTarget, rate string) (*pull.Cluster, error) {
	bytesPerSecond, err := config.ParseRate(rate)
	if err != nil {
		return nil, fmt.Errorf("--rate: %w", err)
	}
	options, err := target.checkedOptions(cmd)
	if err != nil {
		return nil, err
	}
	cluster, err := pull.Dial(cmd.Context(), options, bytesPerSecond)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.Addr, err)
	}
	return cluster, nil
}

func newBackupCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --to URL --addr NODE (--key-file FILE | --no-encrypt)",
		Short: "Take a backup of a running cluster, or bring one up to date",
		Long: `Take a backup of a running cluster, or bring one up to date.

It copies each shard from a node that does not lead it, in the region of --addr
if it can, and then adds the changes since. When it ends, the backup has every
write that was confirmed before it began.

Run again with the same URL, it adds only changes where it can, and so goes on
after an interruption. It deletes nothing, unless --keep is given.

The copies pass through this machine. With --on-nodes, each node stores its own.`,
		Args: cobra.NoArgs,
	}
	var place backupPlace
	var target adminTarget
	var o backup.Options
	var every, keep, rate, shards string
	var plain bool
	place.addFlags(cmd, "to")
	target.addFlags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&plain, "no-encrypt", false, "store the data so that anyone who can read the bucket can read it")
	flags.BoolVar(&o.Follow, "follow", false, "go on adding changes until interrupted")
	flags.StringVar(&every, "every", backup.DefaultEvery, "copy a shard again once its last copy has this `age`")
	flags.StringVar(&keep, "keep", "", "with --follow, delete what no moment of this `age` or less needs")
	flags.StringVar(&rate, "rate", backup.DefaultRate, "the most `bytes` a second to copy from one node")
	addParallelFlag(cmd, &o.Parallel, "copy")
	flags.StringVar(&shards, "shards", "", "back up only this `range` of shards, such as 0-63, so that machines can share the work")
	onNodes := addOnNodesFlag(cmd, "parallel")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		b, key, err := place.resolve()
		if err != nil {
			return err
		} else if plain == (key != nil) {
			return errors.New(`give either --key-file, with a key such as "openssl rand -hex 32" prints, or --no-encrypt`)
		} else if o.Every, err = config.ParseAge(every); err != nil {
			return fmt.Errorf("--every: %w", err)
		} else if keep != "" && !o.Follow {
			return errors.New(`--keep needs --follow; otherwise use "homestead backup prune"`)
		} else if o.Keep, err = config.ParseAge(keep); err != nil && keep != "" {
			return fmt.Errorf("--keep: %w", err)
		}
		cluster, err := dialStreams(cmd, &target, rate)
		if err != nil {
			return err
		}
		defer cluster.Close()
		if o.Shards, err = parseShards(shards, cluster.AllShards()); err != nil {
			return err
		}
		a, err := archive.Create(cmd.Context(), b, key, cluster.Origin)
		if err != nil {
			return err
		}
		if *onNodes {
			o.OnNodes = &task.Place{URL: place.url, Key: key}
		}
		o.Log, o.Reader = cmd.ErrOrStderr(), fmt.Sprintf("%s %08x", backup.ReaderPrefix, crc32.ChecksumIEEE([]byte(place.url)))
		date, err := backup.Create(cmd.Context(), cluster, a, o)
		if errors.Is(err, pull.ErrSplit) && shards == "" {
			cluster.Close()
			return cmd.RunE(cmd, nil)
		} else if errors.Is(err, pull.ErrSplit) {
			return fmt.Errorf("%w: run this again, and give the new ones to some machine's --shards", err)
		} else if errors.Is(err, context.Canceled) {
			return errors.New("interrupted before the backup was complete; the same command goes on from here")
		} else if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The backup has every write up to %s.\n", archive.FormatDate(date))
		}
		return err
	}
	return cmd
}

// A backupListing is what "backup list --json" prints.
type backupListing struct {
	archive.Origin
	Encrypted bool          `json:"encrypted"`
	Moments   []momentsSpan `json:"moments"`
	// Lacking are the shards without a finished copy.
	Lacking     []topology.Shard `json:"lacking,omitempty"`
	Generations int              `json:"generations"`
	CopyBytes   int64            `json:"copy_bytes"`
}

type momentsSpan struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func newBackupListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --from URL", Short: "Show the moments that a backup can be restored to", Args: cobra.NoArgs}
	var place backupPlace
	var asJSON bool
	place.addFlags(cmd, "from")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, catalog, err := place.catalog(cmd.Context())
		if err != nil {
			return err
		}
		l := backupListing{Origin: a.Origin, Encrypted: a.Encrypted, Moments: []momentsSpan{}, Lacking: catalog.Lacking()}
		for _, g := range catalog.All() {
			l.Generations, l.CopyBytes = l.Generations+1, l.CopyBytes+g.Copy.Bytes
		}
		text := fmt.Sprintf("Backups of cluster %q (%d shards, encrypted: %t). Its %d copies of shards take %s, beside their logs.\n",
			a.Cluster, len(catalog.Shards), a.Encrypted, l.Generations, humanize.Bytes(uint64(l.CopyBytes)))
		if len(catalog.Spans()) > 0 {
			text += "It can be restored to any moment from:\n"
		} else {
			text += fmt.Sprintf("There is no moment that it has of every shard, and %d shards have no finished copy.\n", len(l.Lacking))
		}
		for _, s := range catalog.Spans() {
			l.Moments, text = append(l.Moments, momentsSpan{s.From.Time(), s.To.Time()}), text+"  "+s.String()+"\n"
		}
		if asJSON {
			return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(l), catalog.Damage())
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), text)
		return errors.Join(err, catalog.Damage())
	}
	return cmd
}

func (p *backupPlace) catalog(ctx context.Context) (a *archive.Archive, catalog archive.Catalog, err error) {
	if a, err = p.open(ctx); err == nil {
		catalog, err = a.Catalog(ctx)
	}
	return a, catalog, err
}

func newBackupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --from URL",
		Short: "Read a backup as a restore would, and report any damage",
		Long: `Read a backup as a restore would, and report any damage.

It checks every byte, that no segment of a log is missing, and that each change
fits the data that it is for. It needs no cluster.`,
		Args: cobra.NoArgs,
	}
	var place backupPlace
	var newest bool
	var parallel int
	place.addFlags(cmd, "from")
	cmd.Flags().BoolVar(&newest, "newest", false, "read only each shard's last copy, with its log")
	addParallelFlag(cmd, &parallel, "read")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, catalog, err := place.catalog(cmd.Context())
		if err != nil {
			return err
		}
		latest := catalog.Latest()
		if latest == 0 {
			return cmp.Or(catalog.Damage(), errors.New("the backup is unfinished: there is no moment that it has of every shard"))
		}
		chosen := slices.DeleteFunc(catalog.All(), func(g *archive.Generation) bool {
			all := catalog.Shards[g.Shard]
			last := all[len(all)-1] // a second writer may have gone on with another
			return newest && g != last && (last.Covers(latest) || !g.Covers(latest))
		})
		if err := backup.Verify(cmd.Context(), a, chosen, parallel, cmd.ErrOrStderr()); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The backup is sound, up to %s.\n", archive.FormatDate(latest))
		return err
	}
	return cmd
}

func newBackupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune --from URL --keep AGE",
		Short: "Delete what only old moments need",
		Long: `Delete what only old moments need.

The latest moment stays, however old it is, and so does every moment of the AGE
before that. So a machine's wrong clock deletes nothing.`,
		Args: cobra.NoArgs,
	}
	var place backupPlace
	var keep string
	var dry bool
	place.addFlags(cmd, "from")
	cmd.Flags().StringVar(&keep, "keep", "", "the `age` of the oldest moment to keep, such as 35d")
	cobra.CheckErr(cmd.MarkFlagRequired("keep"))
	cmd.Flags().BoolVar(&dry, "dry-run", false, "only say what would be deleted")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		age, err := config.ParseAge(keep)
		if err != nil {
			return fmt.Errorf("--keep: %w", err)
		}
		a, catalog, err := place.catalog(cmd.Context())
		if err != nil {
			return err
		}
		latest := catalog.Latest()
		if latest == 0 {
			return errors.Join(catalog.Damage(), errors.New("the backup is unfinished, so nothing was deleted"))
		}
		cutoff, count, verb := max(min(stream.DateOf(time.Now()), latest)-stream.Date(age), 0), 0, "Deleted"
		if spared, err := a.Spare(cmd.Context(), cutoff, dry); err != nil {
			return err
		} else if spared < cutoff {
			cmd.PrintErrf("A restore or an export of %s has not ended, so that moment stays for up to a day.\n", archive.FormatDate(spared))
			cutoff = spared
		}
		for shard := range topology.Shard(len(catalog.Shards)) {
			pruned, err := a.Prune(cmd.Context(), shard, cutoff, dry)
			if count += len(pruned); err != nil {
				return err
			}
		}
		if dry {
			verb = "Would delete"
		} else if err := a.PruneJournals(cmd.Context(), cutoff, latest); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s %d copies of shards, with their logs, that ended before %s.\n", verb, count, archive.FormatDate(cutoff))
		return err
	}
	return cmd
}
