package ingest

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/homestead-db/homestead/internal/backup/load"
)

func write(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestTagsAreAdded(t *testing.T) {
	tags, err := ParseTags([]string{`^cart:(\d*)`, `:(\w+)$`})
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]string{
		"cart:42:x": "cart:{42}:x", "name:ann": "name:{ann}", "cart:{7}:8": "cart:{7}:8", "plain": "plain", "cart:": "", "a{b:ann": "",
	} {
		if got, ok := tags.apply([]byte(key)); ok != (want != "") || ok && string(got) != want {
			t.Errorf("%s becomes %s (%v), want %q", key, got, ok, want)
		} else if back, _ := tags.undo(got); ok && want != key && string(back) != key {
			t.Errorf("%s is traced back to %s, want %s", got, back, key)
		}
	}
	for _, bad := range []string{`cart:\d+`, `(a)(b)`, `(`} {
		if _, err := ParseTags([]string{bad}); err == nil {
			t.Errorf("%s is taken", bad)
		}
	}
}

func TestHomesAreReadAsPeopleSaveThem(t *testing.T) {
	for content, want := range map[string]string{
		"7,west\n8,east": "7=west 8=east ",
		"\ufeffUser,Home\r\n\r\n\"7\", WEST ,\r\n,,\r\n{8},east\r\n": "7=west 8=east ",
		"\xff\xfe7\x00,\x00w\x00e\x00s\x00t\x00":                     "7=west ",
		"7;west\n":                                                   "line 1: want a hash tag, a comma and a region",
		"7,wset\n":                                                   `line 1: "wset" is none of the regions`,
		"7,west\n7,east\n":                                           "line 2: \"7\" was given the home west",
		"user,region\n":                                              "has no row",
	} {
		var got string
		err := readHomes(write(t, content), []string{"west", "east"}, func(name []byte, region string) error {
			got += fmt.Sprintf("%s=%s ", name, region)
			return nil
		})
		if err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %q and %v, want %q", content, got, err, want)
		}
	}
}

func TestALedgerIsForOneJobAndOutlivesATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, err := openLedger(path, "job")
	own := func(l *ledger, key string) error {
		l.set([]byte(key), claim{before: 7, after: 8})
		return l.flush()
	}
	if err != nil || own(first, "a") != nil {
		t.Fatal(err)
	}
	if _, err := openLedger(path, "job"); err == nil || !strings.Contains(err.Error(), "another import") {
		t.Errorf("a second import at once gets %v", err)
	}
	if _, err := first.file.WriteString("torn"); err != nil || first.close() != nil {
		t.Fatal(err)
	}
	for other, job := range map[string]string{path: "another job", write(t, "somebody's notes, which are long enough for a header"): "job"} {
		if _, err := openLedger(other, job); err == nil {
			t.Errorf("%s is taken for the state of %q", other, job)
		}
	}
	for _, key := range []string{"a", "b"} {
		l, err := openLedger(path, "job")
		if err != nil {
			t.Fatal(err)
		}
		if c := l.visit([]byte(key), census{}); !c.covers(7) || !c.covers(8) || c.covers(9) || own(l, "b") != nil || l.close() != nil {
			t.Errorf("it has forgotten %s", key)
		}
	}
}

func TestALinkEndsThoughNobodyTakesItsReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		ctx, lose := context.WithCancel(t.Context())
		go func() {
			_, _ = io.WriteString(far, "+PONG\r\n+PONG\r\n")
			lose()
			_ = far.Close()
		}()
		if err := (&link{Conn: near, replies: make(chan error)}).read(ctx, nil); err != io.EOF {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestALedgerDoesNotGrowWithEveryChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	l, err := openLedger(path, "job")
	if err != nil {
		t.Fatal(err)
	}
	l.notePartition([]byte("{p}"))
	for i := range uint64(2 * spareRecords) {
		l.set([]byte("hot"), claim{before: i, after: 1 << 40})
	}
	err = l.flush()
	l.set([]byte("late"), claim{before: 7, after: 7})
	if _, second := openLedger(path, "job"); err != nil || second == nil || l.flush() != nil || l.close() != nil {
		t.Fatalf("it gets %v, and a second import at once %v", err, second)
	}
	if l, err = openLedger(path, "job"); err != nil {
		t.Fatal(err)
	}
	if l.records != 4 || !l.visit([]byte("hot"), census{}).covers(2*spareRecords-1) || !l.visit([]byte("late"), census{}).covers(7) || !l.hasPartition([]byte("p")) || l.close() != nil {
		t.Errorf("its %d records give %v and %v", l.records, l.keys.sum(), l.notes)
	}
}

func TestALedgerKeepsItsLastToken(t *testing.T) {
	path, last := t.TempDir()+"/state", ""
	for _, token := range []string{"a long token", "short", "compacted", ""} {
		l, err := openLedger(path, "job")
		if err != nil || string(l.memory) != last {
			t.Fatalf("a ledger that should have the token %q is %+v, %v", last, l, err)
		}
		l.noteSource([]*load.Part{{Memory: token}})
		if last = token; l.flush() != nil || token == "compacted" && l.compact() != nil || l.close() != nil {
			t.Fatal("it cannot be written")
		}
	}
}

func TestALedgerKnowsOnlyAServerThatHasAllItHasCopied(t *testing.T) {
	path := t.TempDir() + "/state"
	l, err := openLedger(path, "job")
	if err != nil {
		t.Fatal(err)
	}
	l.noteSource([]*load.Part{{IDs: []string{"first"}, Offset: 10}})
	l.noteSource([]*load.Part{{IDs: []string{"second"}, Offset: 20}})
	l.noteSource([]*load.Part{{IDs: []string{"second"}, Offset: 30}})
	l.noteSource([]*load.Part{{IDs: []string{"second"}, Offset: 25}}) // as surveys may overlap
	for _, store := range []func(*ledger) error{(*ledger).flush, (*ledger).compact} {
		if store(l) != nil || l.close() != nil {
			t.Fatal("it cannot be written")
		} else if l, err = openLedger(path, "job"); err != nil {
			t.Fatal(err)
		}
		for part, want := range map[*load.Part]bool{
			{IDs: []string{"second"}}: true, {Predecessor: "second", PredecessorOffset: 30}: true, {Predecessor: "second", PredecessorOffset: 29}: false,
			{IDs: []string{"first"}, Offset: 40}: false, {Predecessor: "first", PredecessorOffset: 40}: false, {}: false,
		} {
			if l.continues(part) != want {
				t.Errorf("that it knows %v, which came from %q at %d, is %v", part.IDs, part.Predecessor, part.PredecessorOffset, !want)
			}
		}
	}
	if err := l.close(); err != nil {
		t.Error(err)
	}
}

func TestASuccessorHidesNoPrimaryThatCameAndWent(t *testing.T) {
	l, err := openLedger(t.TempDir()+"/state", "job")
	if err != nil {
		t.Fatal(err)
	}
	primary := func(epoch int64) *load.Part {
		return &load.Part{IDs: []string{"history", "process"}, SlotsID: "process", Epoch: epoch, OwnEpoch: 1}
	}
	successor := func(epoch, own int64) *load.Part {
		return &load.Part{SlotsID: "another process", Predecessor: "history", Epoch: epoch, OwnEpoch: own}
	}
	l.noteSource([]*load.Part{primary(3)})
	for name, c := range map[string]struct {
		*load.Part
		stranger bool
	}{
		"a primary whose replica lost an election": {primary(4), false},
		"a promoted replica":                       {successor(4, 4), false},
		"a restarted primary":                      {successor(3, 1), false},
		"a replica promoted after another's epoch": {successor(5, 5), true},
		"a primary restarted after that":           {successor(4, 1), true},
	} {
		if got := len(l.strangers([]*load.Part{c.Part})) > 0; got != c.stranger {
			t.Errorf("that it distrusts %s is %v", name, got)
		}
	}
}

func TestARunNoticesAPrimaryThatCameAndWentBetweenItsSurveys(t *testing.T) {
	l, err := openLedger(t.TempDir()+"/state", "job")
	if err != nil {
		t.Fatal(err)
	}
	survey := func(slotsID string) []*load.Part {
		return []*load.Part{{IDs: []string{"history", slotsID}, SlotsID: slotsID}}
	}
	l.noteSource(survey("before any MIGRATE"))
	if len(l.strangers(survey("before any MIGRATE"))) > 0 {
		t.Error("it distrusts a primary that has not changed")
	}
	if len(l.strangers(survey("with its slots back, and empty"))) == 0 {
		t.Error("it would delete the copies of the keys that left")
	}
}
