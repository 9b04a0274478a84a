package export

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// withSends returns a backup in which b makes two sends to a at date 3. They run at 4 and 5, and are settled at 6.
func withSends(t *testing.T) backup {
	b := newBackup(t)
	b.write(3, "b", "HS.SEND", "INCR", "balance:{a}")
	b.write(3, "b", "HS.SEND", "INCR", "balance:{a}")
	var made []event.Send
	snapshot := b.bank.Snapshot()
	surely(0, sends.Outboxes(snapshot, topology.SlotRange{End: topology.Slots}, func(s event.Send) { made = append(made, s) }))
	snapshot.Close()
	b.write(3, "a", "SET", "a", "kept")
	for i := range made {
		b.run(stream.Date(4+i), "a", command.RelayProgram(event.Deliver, event.Encode(&event.Parcel{Sends: made[i : i+1]})))
	}
	b.run(6, "b", command.RelayProgram(event.Settle, event.Encode(&event.Parcel{Sends: made})))
	b.write(6, "a", "SET", "a", "kept")
	return b
}

func TestAnExportFailsIfItLacksASendThatWasUnderWay(t *testing.T) {
	b := withSends(t)
	for _, c := range []struct {
		at          stream.Date
		users       string
		match, want string
	}{
		{at: 2},
		{at: 3, want: `lacks 2 sends that were under way at that moment, such as from "b" to "a"`},
		{at: 4, want: "lacks 1 send "},
		{at: 5}, // both have run, and are still in the outbox
		{at: 6},
		{at: 3, users: "a b", want: "lacks 2 sends"},
		{at: 3, users: "b"},
		{at: 3, match: "balance:*", want: "lacks 2 sends"},
		{at: 3, match: "order:*"},
	} {
		var names [][]byte
		for name := range strings.FieldsSeq(c.users) {
			names = append(names, []byte(name))
		}
		for name, format := range Formats {
			var log strings.Builder
			o := Options{Moment: surely(b.At(t.Context(), c.at, names)), Match: c.match, Format: format, Log: &log}
			if err := Run(t.Context(), o, ToStream(io.Discard)); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("%+v as %s gives %v", c, name, err)
			}
			o.BreakSends = true
			if err := Run(t.Context(), o, ToStream(io.Discard)); err != nil || !strings.Contains(log.String(), c.want) {
				t.Errorf("%+v as %s, with leave to break sends, gives %v and says %q", c, name, err, &log)
			}
		}
	}
}

func TestAResumedExportKnowsTheSendsOfItsEarlierShards(t *testing.T) {
	b, path := withSends(t), filepath.Join(t.TempDir(), "out")
	for _, want := range []string{"the disk is full", "lacks 2 sends"} {
		output := surely(ToFile(path, "job", false))
		_, resumes := output.Resumes()
		err := Run(t.Context(), Options{Moment: surely(b.At(t.Context(), 3, nil)), Log: io.Discard, Format: func(_ io.Writer, e *rdb.Entry, _ string) error {
			if string(e.Key) == "a" && !resumes {
				return errors.New("the disk is full")
			}
			return nil
		}}, output)
		if err = errors.Join(err, output.Close()); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("a run gives %v, and not %q", err, want)
		}
	}
}
