package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func surely[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A backup has the user b in its first shard and a in its second.
type backup struct {
	*archive.Archive
	bank *store.Bank
	// run adds a user's write at a date.
	run func(stream.Date, string, command.Program)
}

func (b backup) write(date stream.Date, user string, words ...string) {
	p := command.Program{Mode: command.Atomic, Commands: [][][]byte{nil}}
	for _, word := range words {
		p.Commands[0] = append(p.Commands[0], []byte(word))
	}
	b.run(date, user, p)
}

func newBackup(t *testing.T) backup {
	ctx := t.Context()
	a := surely(archive.Create(ctx, new(buckettest.Memory), nil, archive.Origin{Cluster: "c", Regions: []string{"west"}, Shards: 2, Format: wire.Newest}))
	var generations []*archive.Generation
	for _, shard := range a.Topology().ShardsAfter(0) {
		g := a.NewGeneration(shard, 1, stream.Cursor{})
		generations = append(generations, surely(g, g.Finish(ctx, surely(g.NewCopyWriter(nil).Close(ctx)))))
	}
	bank, _, _ := store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	b := backup{Archive: a, bank: bank}
	b.run = func(date stream.Date, user string, p command.Program) {
		name, pending := []byte(user), bank.NewPending()
		var tx store.Tx
		pending.Begin(&tx, partition.Slot(name))
		new(command.Runner).Run(&p, &tx, engine.Env{Partition: name, NowMillis: 1e12}, nil)
		effects, g := pending.Commit(&tx, 1, nil), generations[a.Topology().ShardOf(partition.Slot(name))]
		surely(0, errors.Join(tx.End(), bank.Apply(effects)))
		end := archive.End{Date: date, Cursor: g.End.Cursor}
		end.Cursor[0].Position++
		surely(g.Append(ctx, []stream.Entry{{Point: end.Cursor[0], Date: date, Effects: effects}}, end))
	}
	b.write(2, "b", "SET", "b", "secret")
	b.write(2, "a", "SET", "a", "kept")
	return b
}

func TestAResumedExportLeavesOutAUserWhoWasErasedMeanwhile(t *testing.T) {
	a := newBackup(t)
	path, errFull := filepath.Join(t.TempDir(), "out"), errors.New("the disk is full")
	run := func(failAt string) error {
		output := surely(ToFile(path, "job", false))
		err := Run(t.Context(), Options{Moment: surely(a.At(t.Context(), 2, nil)), Log: io.Discard, Format: func(w io.Writer, e *rdb.Entry, _ string) error {
			if string(e.Key) == failAt {
				return errFull
			}
			_, err := w.Write(e.Text)
			return err
		}}, output)
		return errors.Join(err, output.Close())
	}
	if err := run("a"); !errors.Is(err, errFull) || string(surely(os.ReadFile(path+partialSuffix))) != "secret" {
		t.Fatalf("the first run gives %v", err)
	}
	a.write(3, "b", "HS.ERASE", "b")
	if err := run(""); err != nil || string(surely(os.ReadFile(path))) != "kept" {
		t.Errorf("the second gives %q (%v)", surely(os.ReadFile(path)), err)
	}
}

func TestAnExportNamesAUserWhoHasNoKey(t *testing.T) {
	a := newBackup(t)
	names := [][]byte{[]byte("a"), []byte("A")}
	o := Options{Moment: surely(a.At(t.Context(), 2, names)), Expected: names, Format: Formats["jsonl"], Log: io.Discard}
	if err := Run(t.Context(), o, ToStream(io.Discard)); err == nil || !strings.Contains(err.Error(), `"A"`) {
		t.Errorf("the export gives %v", err)
	}
}
