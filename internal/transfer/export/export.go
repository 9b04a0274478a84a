// Package export is `homestead export`. It writes the keys of a backup or of a running cluster, as of one moment.
package export

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/rdb"
)

// Options describe an export.
type Options struct {
	Moment *archive.Moment
	// Match, unless empty, is a pattern of SCAN's that keys must fit.
	Match  string
	Format Format
	Log    io.Writer
}

// Run writes the shards that the output lacks, and finishes that.
func Run(ctx context.Context, o Options, output *Output) error {
	m, shards := o.Moment, o.Moment.ShardsRead()[output.done.Shards:]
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
		err := m.Each(ctx, shard, func(p *archive.Partition) error {
			bank, err := banks.Load(p)
			if err != nil {
				return err
			}
			home, _ := m.Home(p)
			return command.Entries(bank, p.Name, m.Date.Time().UnixMilli(), func(e *rdb.Entry) error {
				if o.Match != "" && !command.Matches([]byte(o.Match), e.Key) {
					return nil
				}
				keys++
				return o.Format(out, e, home)
			})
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
	if err := output.finish(); err != nil {
		return err
	}
	meter.Done()
	_, err = fmt.Fprintf(o.Log, "Exported %s, as of %s.\n", progress.Keys(keys), m.Date.Time().UTC().Format(time.RFC3339Nano))
	return err
}
