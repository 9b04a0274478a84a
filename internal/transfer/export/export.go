// Package export is `homestead export`. It writes the keys of a backup or of a running cluster, as of one moment.
package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// Options describe an export.
type Options struct {
	Moment *archive.Moment
	// Match, unless empty, is a pattern of SCAN's that keys must fit.
	Match string
	// Expected are partitions that should have a key. One that has none is likely a mistake.
	Expected [][]byte
	// BreakSends lets it succeed although it lacks sends that were under way.
	BreakSends bool
	Format     Format
	Log        io.Writer
}

// Run writes the shards that the output lacks, and finishes that.
func Run(ctx context.Context, o Options, output *Output) error {
	m := o.Moment
	if output.done.Shards > 0 && cmp.Or(output.done.Of, m.Shards) != m.ShardCount() {
		_, _ = fmt.Fprintln(o.Log, "The backup's shards have been split since, so it begins again.")
		if err := output.rewind(); err != nil {
			return err
		}
	}
	if digest, err := digestErasures(ctx, m, m.ShardsRead()[:output.done.Shards]...); err != nil {
		return err
	} else if digest != output.done.Erasures {
		_, _ = fmt.Fprintln(o.Log, "Users have been erased since, so it begins again.")
		if err := output.rewind(); err != nil {
			return err
		}
	}
	shards := m.ShardsRead()[output.done.Shards:]
	output.done.Of = m.ShardCount()
	lacking := slices.DeleteFunc(slices.Clone(o.Expected), func(name []byte) bool {
		return !slices.Contains(shards, m.ShardOf(name))
	})
	total, err := m.Bytes(ctx, shards)
	if err != nil {
		return err
	}
	meter := progress.New(o.Log, "Exporting", progress.Bytes, total)
	defer meter.Stop()
	m.Advanced = meter.Add
	out, keys := bufio.NewWriterSize(output, 1<<20), output.done.Keys
	for _, shard := range shards {
		var banks archive.Banks
		digest, err := digestErasures(ctx, m, shard)
		if err != nil {
			return err
		}
		output.done.Erasures += digest
		err = m.Each(ctx, shard, func(p *archive.Partition) error {
			sends, err := sends.UnsettledIn(p.Effects, func(args [][]byte) bool { return command.MayChange(args, []byte(o.Match)) })
			if output.done.Sends = append(output.done.Sends, sends...); err != nil {
				return err
			} else if p.Fenced() {
				output.done.Partial = append(output.done.Partial, string(p.Name))
				return nil
			}
			bank, err := banks.Load(p)
			if err != nil {
				return err
			}
			home, _ := m.Home(p)
			home = m.HeirOf(home)
			before := keys
			err = command.Entries(bank, p.Name, m.Date.Time().UnixMilli(), func(e *rdb.Entry) error {
				output.done.Filling = output.done.Filling || string(p.Name) == event.RestoreKey
				if o.Match != "" && !glob.Match([]byte(o.Match), e.Key) {
					return nil
				}
				keys++
				return o.Format(out, e, home)
			})
			if keys > before {
				lacking = slices.DeleteFunc(lacking, func(name []byte) bool { return bytes.Equal(name, p.Name) })
			}
			return err
		})
		if err == nil {
			err = out.Flush()
		}
		if err == nil {
			err = output.endShard(m.Date, keys)
		}
		if err != nil {
			return err
		}
	}
	underWay, err := m.UnderWay(ctx, output.done.Sends)
	if err != nil {
		return err
	} else if err := output.finish(); err != nil {
		return err
	}
	meter.Done()
	_, err = fmt.Fprintf(o.Log, "Exported %s, as of %s.\n", progress.Keys(keys), m.Date.Time().UTC().Format(time.RFC3339Nano))
	if partial := output.done.Partial; len(partial) > 0 {
		err = errors.Join(err, fmt.Errorf("left out %d partitions, such as %.64q, as they were being restored at that moment", len(partial), partial[0]))
	} else if output.done.Filling {
		err = errors.Join(err, fmt.Errorf("the cluster had the key %s at that moment, so a restore had yet to fill it", event.RestoreKey))
	} else if len(lacking) > 0 {
		err = errors.Join(err, fmt.Errorf("there is no chosen key of partition %.64q at that moment", lacking[0]))
	}
	return errors.Join(err, reportSends(o, underWay))
}

// reportSends tells of those that are in no key, though the writes that paid for them are.
func reportSends(o Options, underWay []sends.Unsettled) error {
	if len(underWay) == 0 {
		return nil
	}
	lack := fmt.Sprintf("%s under way at that moment, such as from %.64q to %.64q",
		english.Plural(len(underWay), "send that was", "sends that were"), underWay[0].From, underWay[0].To)
	if o.BreakSends {
		_, err := fmt.Fprintf(o.Log, "It lacks %s.\n", lack)
		return err
	}
	return fmt.Errorf("the export has every key, but lacks %s. Their senders' writes are in it, so totals are off. "+
		"Export a moment at which no send is waiting, or accept that with --break-sends", lack)
}

// digestErasures returns a sum that changes with each erasure in some shards.
func digestErasures(ctx context.Context, m *archive.Moment, shards ...topology.Shard) (digest uint64, _ error) {
	for _, shard := range shards {
		erasures, err := m.Erasures(ctx, shard)
		if err != nil {
			return 0, err
		}
		for name, atMillis := range erasures {
			digest += partition.Hash(fmt.Append(nil, atMillis, " ", name))
		}
	}
	return digest, nil
}
