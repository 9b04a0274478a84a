package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/transfer/ingest"
)

const sourcePasswordVariable = "HOMESTEAD_SOURCE_PASSWORD"

type importFlags struct {
	ingest.Options
	cluster      adminTarget
	from, caFile string
	tags         []string
	follow       bool
}

func newImportCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import --from redis://HOST:PORT|FILE --addr NODE",
		Short: "Copy the keys of a Valkey, a Redis, a file or another Homestead into a cluster",
		Long: `Copy the keys of a Valkey, a Redis, an RDB file, a file of JSON lines as export
writes them, or another Homestead into a cluster.

It first reads the whole source, and lists what it cannot take. If there is any
such key, or one that the cluster already has, it writes nothing. Then it copies
every key with its time to live, and at the end compares the two.

With --follow it also copies the source's changes, until you have stopped the
source's writers and press Enter. It cuts over only if the two are then equal.

If it is interrupted, run the same command again.`,
		Example: `  homestead import --from redis://10.0.0.5:6379 --addr 10.1.0.1:7100 --follow --tag '^(?:cart|order):(\d+)'`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.runUntilSignalled(cmd) },
	}
	f.cluster.addFlags(cmd)
	flags := cmd.Flags()
	flags.Lookup("user").Usage = "the `name` of a user with the write right; the password comes from $" + passwordVariable + ", or else standard input"
	flags.StringVar(&f.from, "from", "", "a file of RDB or JSON lines, or the `URL` of any node: redis://[USER@]HOST:PORT, or rediss:// for TLS; the password comes from $"+sourcePasswordVariable)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	flags.StringVar(&f.caFile, "from-ca-file", "", "trust the authority in this `file` for the source's TLS")
	flags.IntVar(&f.Database, "db", 0, "the `number` of the source's database")
	flags.StringArrayVar(&f.tags, "tag", nil, "make the group of this regular `expression` the hash tag of the keys that match; may be repeated")
	flags.StringVar(&f.Homes, "homes", "", "a CSV `file` with a hash tag and its home region on each line")
	flags.BoolVar(&f.follow, "follow", false, "copy the source's changes too, until Enter or SIGUSR1")
	flags.BoolVar(&f.Replace, "replace", false, "overwrite keys that the cluster already has")
	flags.BoolVar(&f.AcceptRestart, "accept-restart", false, "resume from a source that has restarted, and that you know to have kept its data")
	flags.BoolVar(&f.AcceptLostReplicas, "accept-lost-replicas", false, "go on from a source that has lost a replica, and that you know to be the only primary")
	flags.BoolVar(&f.KeysOnly, "keys-only", false, "leave behind another Homestead's ONCE ids, and any sends that it cannot be asked for")
	flags.BoolVar(&f.Skip, "skip", false, "go on without the keys that cannot be imported")
	flags.BoolVar(&f.CheckOnly, "check", false, "only list the keys that cannot be imported")
	flags.StringVar(&f.State, "state", "homestead-import.state", "the `file` by which an import resumes, which it deletes once it has succeeded")
	return cmd
}

// runUntilSignalled does not wait long for a server or a file that is silent, since an import may end at any instant.
func (f *importFlags) runUntilSignalled(cmd *cobra.Command) error {
	ended := make(chan error, 2)
	go func() { ended <- f.run(cmd) }()
	defer context.AfterFunc(cmd.Context(), func() {
		time.Sleep(time.Second)
		ended <- fmt.Errorf("%w\nRun the same command again to resume", context.Cause(cmd.Context()))
	})()
	return <-ended
}

func (f *importFlags) run(cmd *cobra.Command) (err error) {
	ctx := cmd.Context()
	if f.Database < 0 {
		return errors.New("--db must not be negative")
	}
	if f.Tags, err = ingest.ParseTags(f.tags); err != nil {
		return err
	}
	options, err := f.cluster.options(cmd)
	if err != nil {
		return err
	}
	closeSource, err := f.openSource(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeSource()) }()
	f.DatabaseChosen = f.Database != 0 || cmd.Flags().Changed("db")
	if f.Cluster, err = load.Dial(ctx, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Cluster.Close()) }()
	if f.Out = cmd.ErrOrStderr(); f.follow {
		f.CutOver = awaitCutOver(cmd)
	}
	f.WaitingSends = waitingSends
	return ingest.Run(ctx, f.Options)
}

func waitingSends(ctx context.Context, source *load.Server) (waiting int, _ error) {
	roster, err := askRoster(ctx, source.Options)
	if err != nil {
		return 0, err
	}
	nodes, errs := askEach[status.Node](ctx, source.Options, roster.Addrs(), "STATUS")
	for i := range nodes {
		waiting += nodes[i].Events.Waiting
	}
	return waiting, cmp.Or(errs...)
}

func (f *importFlags) openSource(ctx context.Context) (closeSource func() error, err error) {
	if !strings.Contains(f.from, "://") {
		file, err := os.Open(f.from)
		if err != nil {
			return nil, fmt.Errorf("--from takes a file, or a URL such as redis://HOST:PORT: %w", err)
		}
		if err := f.UseFile(file); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file.Close, nil
	}
	options, err := f.sourceOptions()
	if err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	var server *load.Server
	f.SourceName, f.Database, f.OpenSource = options.Addr, options.DB, func() (_ ingest.Source, err error) {
		server, err = load.Dial(ctx, *options)
		return ingest.FromServer(server), err
	}
	return func() error {
		if server == nil {
			return nil
		}
		return server.Close()
	}, nil
}

func (f *importFlags) sourceOptions() (*redis.Options, error) {
	parsed, err := url.Parse(f.from)
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL, which may have a password
	} else if parsed.Hostname() == "" || parsed.Scheme != "redis" && parsed.Scheme != "rediss" {
		return nil, errors.New("the URL must begin with redis:// or rediss://, and name a host")
	}
	options, err := redis.ParseURL(f.from)
	if err != nil {
		return nil, err
	}
	options.Password, options.DB = cmp.Or(options.Password, os.Getenv(sourcePasswordVariable)), cmp.Or(f.Database, options.DB)
	if f.caFile != "" && options.TLSConfig == nil {
		return nil, errors.New("--from-ca-file needs a URL that begins with rediss://")
	} else if options.TLSConfig != nil {
		options.TLSConfig.ServerName = "" // a cluster's nodes each have their own
	}
	if f.caFile != "" {
		options.TLSConfig.RootCAs, err = config.ReadAuthorities(f.caFile)
	}
	return options, err
}

// awaitCutOver returns a function that begins to listen for the operator's word. A key that was pressed before then
// must not count, as the source's writers may not have been stopped.
func awaitCutOver(cmd *cobra.Command) func() <-chan struct{} {
	var listening atomic.Bool
	given, signals := make(chan struct{}), make(chan os.Signal, 1)
	give := sync.OnceFunc(func() { close(given) })
	hear := func() {
		if listening.Load() {
			give()
		} else {
			cmd.PrintErrln("The first copy is not finished, so it is too early to cut over.")
		}
	}
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			hear()
		}
	}()
	go func() {
		for lines := bufio.NewScanner(cmd.InOrStdin()); lines.Scan(); {
			hear()
		}
	}()
	return func() <-chan struct{} {
		listening.Store(true)
		return given
	}
}
