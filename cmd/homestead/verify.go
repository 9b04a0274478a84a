package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

// verifyLoad holds the flags of the commands that load a cluster.
type verifyLoad struct {
	seconds     uint
	seed        uint64
	historyPath string
}

func (l *verifyLoad) bind(cmd *cobra.Command) {
	cmd.Flags().UintVar(&l.seconds, "seconds", 60, "how long to keep the load on")
	cmd.Flags().Uint64Var(&l.seed, "seed", 0, "the seed of the faults and the clients' choices (default random)")
	cmd.Flags().StringVar(&l.historyPath, "history", "", "write every request and reply to this `file`")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") {
			l.seed = mathrand.Uint64N(1_000_000)
		}
		if l.seconds == 0 || l.seconds > 3600 {
			return errors.New("--seconds must be from 1 to 3600, since the history is kept in memory")
		}
		return l.save(&history.History{}) // a bad path should not cost a whole run
	}
}

func (l *verifyLoad) duration() time.Duration { return time.Duration(l.seconds) * time.Second }

func (l *verifyLoad) save(h *history.History) error {
	if l.historyPath == "" {
		return nil
	}
	file, err := os.Create(l.historyPath)
	if err != nil {
		return err
	}
	return errors.Join(h.Encode(file), file.Close())
}

func newVerifyCommand() *cobra.Command {
	var load verifyLoad
	var dir string
	var faults []string
	var splits uint8
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check the promises against what clients see while faults run",
		Long: `Loads a dev cluster with real clients, injects random faults, records every
request and reply, and checks the record against Homestead's promises.

Without --dir it starts a temporary cluster. With --dir it kills, wipes and rewinds
that cluster's nodes, and leaves its own keys behind.

The faults are: ` + strings.Join(verify.FaultNames(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options := verify.Options{Duration: load.duration(), Seed: load.seed, Faults: faults, Splits: int(splits), Log: cmd.ErrOrStderr()}
			switch {
			case slices.Equal(faults, []string{"all"}):
				options.Faults = verify.FaultNames()
			case slices.Equal(faults, []string{"none"}):
				options.Faults = nil
			}
			if err := verify.CheckFaultNames(options.Faults); err != nil {
				return err
			}
			var err error
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			cmd.PrintErrf("verifying for %d s with --seed %d\n", load.seconds, load.seed)
			if dir != "" {
				return runVerify(cmd, dir, options, &load)
			}
			return runVerifyOnTemporaryCluster(cmd, options, &load)
		},
	}
	load.bind(cmd)
	cmd.Flags().StringVar(&dir, "dir", "", "the folder of a running dev cluster (default a temporary one)")
	cmd.Flags().StringSliceVar(&faults, "faults", []string{"all"}, "all, none, or a list of faults")
	cmd.Flags().Uint8Var(&splits, "splits", 0, "how often to double the shards meanwhile, which cannot be undone")
	cmd.AddCommand(newVerifyRecordCommand(), newVerifyCheckCommand())
	return cmd
}

// runVerifyOnTemporaryCluster keeps the cluster's folder if the run fails.
func runVerifyOnTemporaryCluster(cmd *cobra.Command, options verify.Options, load *verifyLoad) error {
	dir, err := os.MkdirTemp("", "homestead-verify-")
	if err != nil {
		return err
	}
	cluster, err := dev.Start(cmd.Context(), dev.Options{Dir: dir, Log: io.Discard})
	if err == nil {
		err = errors.Join(runVerify(cmd, dir, options, load), cluster.Stop())
	}
	if err != nil && cmd.Context().Err() == nil {
		return fmt.Errorf("%w; the nodes' logs and data are in %s", err, dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func runVerify(cmd *cobra.Command, dir string, options verify.Options, load *verifyLoad) error {
	cluster, err := verify.Open(filepath.Join(dir, dev.ManifestName))
	if err != nil {
		return err
	}
	h, report, err := verify.Run(cmd.Context(), cluster, options)
	if err != nil {
		return err
	}
	if load.historyPath == "" && !report.Passed() {
		load.historyPath = filepath.Join(dir, "history.jsonl")
	}
	return errors.Join(verdict(cmd, report), load.save(h))
}

func verdict(cmd *cobra.Command, report *verify.Report) error {
	report.Print(cmd.OutOrStdout())
	if !report.Passed() {
		return errors.New("verification failed")
	}
	return nil
}

// verifyAccess holds the flags that say how to reach a deployed cluster.
type verifyAccess struct {
	manifest, user string
	tlsFlags
}

func (a *verifyAccess) bind(cmd *cobra.Command, purpose string) {
	cmd.Flags().StringVar(&a.manifest, "cluster", "", "the cluster.json `file` of the cluster "+purpose)
	cmd.Flags().StringVar(&a.user, "user", "", "the user to log in as; the password comes from $"+passwordVariable)
	a.bindTLS(cmd)
}

func (a *verifyAccess) target() (*verify.Target, error) {
	cluster, err := verify.Open(a.manifest)
	if err != nil {
		return nil, err
	}
	target := cluster.Target()
	target.User, target.Password = a.user, os.Getenv(passwordVariable)
	target.TLS, err = a.tlsConfig()
	return target, err
}

func newVerifyRecordCommand() *cobra.Command {
	var load verifyLoad
	var access verifyAccess
	var name string
	cmd := &cobra.Command{
		Use:   "record --cluster FILE --history FILE",
		Short: "Load any cluster and record a history, without causing faults",
		Long: `Loads a cluster with verify's clients and writes what they saw to a file, for
"homestead verify check". Causing faults is up to you.

Recorders on several machines share their keys if they have the same --name.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if strings.ContainsAny(name, "{}/") {
				return errors.New("--name must not contain a brace or a slash")
			}
			if name == "" {
				name = rand.Text()[:8]
			}
			target, err := access.target()
			if err != nil {
				return err
			}
			h, err := verify.Record(cmd.Context(), target, name, load.seed, func() {
				ctx, cancel := context.WithTimeout(cmd.Context(), load.duration())
				defer cancel()
				<-ctx.Done()
			})
			cmd.PrintErrf("recorded %d requests\n", len(h.Ops))
			return errors.Join(err, load.save(h))
		},
	}
	load.bind(cmd)
	access.bind(cmd, "to load")
	cmd.Flags().StringVar(&name, "name", "", "a name that no earlier run has used (default random)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("cluster"), cmd.MarkFlagRequired("history")))
	return cmd
}

func newVerifyCheckCommand() *cobra.Command {
	var options history.Options
	var access verifyAccess
	var noFaults bool
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Merge recorded histories and check them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if options.Uncertainty < 0 || len(paths) > 1 && !cmd.Flags().Changed("clock-uncertainty") {
				return errors.New("say with --clock-uncertainty how far apart the recorders' clocks may have been, such as 5ms")
			}
			var merged history.History
			for _, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				if err := errors.Join(merged.Merge(file), file.Close()); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			report := verify.Judge(&merged, options)
			if !noFaults && !verify.ShowsFaults(&merged) {
				report.Add(errors.New("no fault took effect; pass --no-faults if none was meant to"))
			}
			if access.manifest != "" {
				target, err := access.target()
				if err != nil {
					return err
				}
				report.Add(verify.CompareReplicas(cmd.Context(), target))
			}
			return verdict(cmd, report)
		},
	}
	cmd.Flags().DurationVar(&options.Uncertainty, "clock-uncertainty", 0, "the most by which two recorders' clocks differed")
	cmd.Flags().BoolVar(&noFaults, "no-faults", false, "accept a history in which no fault shows")
	access.bind(cmd, "whose replicas to compare, if any")
	return cmd
}
