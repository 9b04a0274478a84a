package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

func TestASegmentThatAnEarlierReleaseReplacedIsAHole(t *testing.T) {
	s := newShard(t, nil)
	s.archive = must(Create(t.Context(), bucket.Folder(t.TempDir()), nil, originIn(firstFormat)))
	g := s.copy()
	s.write(0, "", "SET", "a", 0)
	s.flush(g)
	before, want := g.End, s.content()
	store := func(from End, date stream.Date, e stream.Entry) End {
		end := End{Date: date, Cursor: from.Cursor}
		end.Cursor[e.Lane] = e.Point
		name := fmt.Sprintf(countsLayout, from.Cursor.Count(), end.Cursor.Count(), int64(date))
		must(s.archive.save(t.Context(), g.folder+logFolder+name, &segment{Entries: []stream.Entry{e}, End: end}))
		return end
	}
	first := store(before, before.Date, *s.write(0, "", "SET", "a", 1))
	store(before, before.Date, *s.write(1, "", "SET", "b", 1))
	store(first, s.date, s.entries[len(s.entries)-1])

	catalog := must(s.archive.Catalog(t.Context()))
	if _, err := s.read(Latest); catalog.Latest() != before.Date || !errors.Is(catalog.Damage(), ErrDamaged) || !errors.Is(err, ErrDamaged) {
		t.Errorf("the catalog has %v (%v), and its latest moment gives %v", catalog.Spans(), catalog.Damage(), err)
	}
	if err := g.Checker()(t.Context()); !errors.Is(err, ErrDamaged) {
		t.Errorf("a writer's check gives %v", err)
	}
	s.expect(before.Date, want)
}

func TestTheLossOfAnEarlierReleasesLastSegmentIsFound(t *testing.T) {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS("testdata/format6")))
	must(0, os.Remove(must(filepath.Glob(filepath.Join(dir, "shards/*/*/log/*")))[0]))
	catalog := must(must(Open(t.Context(), bucket.Folder(dir), bytes.Repeat([]byte{7}, KeyBytes))).Catalog(t.Context()))
	knownbug.Expect(t, "lost-object-passes-verify", func(t testing.TB) {
		if catalog.Damage() == nil {
			t.Error("nothing names it")
		}
	})
}

func TestAReceiptOutlastsASlowWriterAndTheWholeGeneration(t *testing.T) {
	s := newShard(t, nil)
	old := s.copy()
	s.write(0, "", "SET", "k", 1)
	g := s.copy()
	s.flush(old)
	slow := *g
	s.flush(g)
	s.check(g.StoreReceipt(t.Context()))
	must(slow.Append(t.Context(), nil, slow.End))
	if latest := must(s.archive.Catalog(t.Context())).Latest(); latest != g.End.Date {
		t.Errorf("the backup had reached %d, and now ends at %d", g.End.Date, latest)
	}
	s.check(os.RemoveAll(filepath.Join(s.dir, g.folder)))
	if _, err := s.read(Latest); !errors.Is(err, ErrDamaged) {
		t.Errorf("without its newest generation, the latest moment gives %v", err)
	}
}

func TestAWriteWithoutADateIsInNoEarlierMoment(t *testing.T) {
	for _, format := range []wire.Version{firstFormat, wire.Newest} {
		s := newShard(t, nil)
		s.archive = must(Create(t.Context(), bucket.Folder(t.TempDir()), nil, originIn(format)))
		g := s.copy()
		s.write(0, "", "SET", "k", "right")
		if s.flush(g); format > firstFormat { // which also has the moments of an idle spell
			s.date += 10 * clockAllowance
			s.flush(g)
		}
		before, want := s.date, s.content()
		s.date += 10 * clockAllowance
		s.write(0, "", "SET", "k", "mistake").Date = 0
		s.flush(g)
		s.expect(before, want)
		s.expect(Latest, s.content())
		if _, err := s.read(before + clockAllowance); err == nil || len(must(s.archive.Catalog(t.Context())).Spans()) != 2 {
			t.Errorf("in format %d, a moment that may be before the write gives %v, or is listed", format, err)
		}
	}
}

func TestADateThatStoodStillIsNoBoundOnAWrite(t *testing.T) {
	s := newShard(t, nil)
	g := s.copy()
	s.write(0, "", "SET", "k", "mistake").Date = 0
	must(g.Append(t.Context(), s.entries, End{Cursor: s.cursor}))
	s.date += 10 * clockAllowance
	s.write(1, "", "SET", "later", 1)
	s.flush(g)
	if got, err := s.read(g.From + clockAllowance); err == nil {
		t.Errorf("a moment amid the doubt has %q", got)
	}
	s.expect(Latest, s.content())
}

func TestAnErasureInAnOlderGenerationCounts(t *testing.T) {
	s := newShard(t, nil)
	s.write(0, "", "SET", "card:{ann}", "secret")
	followed := s.copy()
	var fresh *Generation
	for range 3 {
		s.write(0, "", "INCR", "n")
		fresh = s.copy()
	}
	s.write(0, "", "HS.ERASE", "{ann}")
	s.flush(followed)
	if got := fmt.Sprint(must(s.read(fresh.From))); strings.Contains(got, "secret") {
		t.Errorf("the fresh copy has %q", got)
	}
	s.expect(Latest, s.content())
}

func TestAnErasureThatAnOrderGaveUpHidesNoLaterWrite(t *testing.T) {
	s := newShard(t, nil)
	kept := s.write(0, "", "SET", "balance:{ann}", "secret").Effects
	givenUp := s.copy()
	s.write(0, "", "HS.ERASE", "{ann}")
	s.flush(givenUp)

	s.bank.Erase()
	s.check(s.bank.Apply(kept))
	s.write(0, "", "SET", "balance:{ann}", 500)
	for range 2 { // the second is the next day's copy
		g := s.copy()
		s.write(0, "", "INCR", "balance:{ann}")
		want, moment := s.content(), s.date
		s.flush(g)
		s.expect(moment, want)
		s.expect(Latest, want)
	}
	if erased := must(must(s.archive.At(t.Context(), Latest, nil)).Erasures(t.Context(), 0)); len(erased) > 0 {
		t.Errorf("a whole restore would erase %v", erased)
	}
	if got := fmt.Sprint(must(s.read(givenUp.From))); strings.Contains(got, "secret") {
		t.Errorf("a moment before the erasure has %q", got)
	}
}

// v0.7.0 stored a segment amid the doubt, and then only moved the head.
func TestAnEarlierReleasesLastUndatedWriteIsInNoEarlierMoment(t *testing.T) {
	s, origin := newShard(t, nil), originIn(firstFormat)
	origin.Shards = 2
	s.archive = must(Create(t.Context(), bucket.Folder(t.TempDir()), nil, origin))
	g := s.copy()
	other := s.archive.NewGeneration(1, g.From, stream.Cursor{})
	must(s.archive.save(t.Context(), other.folder+copyName, &other.Copy))
	must(other.Append(t.Context(), nil, End{Date: other.From + 5*clockAllowance}))
	s.write(0, "", "SET", "b", "mistake").Date = 0
	must(g.Append(t.Context(), s.entries, End{Date: g.From, Cursor: s.cursor}))
	must(g.Append(t.Context(), nil, End{Date: g.From + 20*clockAllowance, Cursor: s.cursor}))
	for _, date := range []stream.Date{g.From + 2*clockAllowance, Latest} {
		if m, err := s.archive.At(t.Context(), date, nil); err == nil {
			t.Errorf("the moment %d, amid the doubt, is read as of %d", date, m.Date)
		}
	}
	must(s.archive.At(t.Context(), Ends, nil))
}
