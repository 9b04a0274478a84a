package export

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

func TestLinesOfJSON(t *testing.T) {
	const start = `{"key":"k{u}","partition":"u","home":"west","type":`
	for want, e := range map[string]rdb.Entry{
		start + `"string","expires_at":"1970-01-01T00:00:01.500Z","value":"<\"å\n>"}`: {ExpiresAt: 1500, Value: rdb.Value{Type: rdb.String, Text: []byte("<\"å\n>")}},
		start + `"zset","value":[{"member":"a","score":"-inf"},{"member":"b","score":0.5}]}`: {
			Value: rdb.Value{Type: rdb.SortedSet, Members: []rdb.Member{{Name: []byte("a"), Score: math.Inf(-1)}, {Name: []byte("b"), Score: 0.5}}},
		},
		start + `"stream","value":{"entries":[],"groups":[],"last_id":"0-0"}}`: {Value: rdb.Value{Type: rdb.Stream, Stream: new(rdb.StreamValue)}},
		`{"key":"a3t1fQ==","partition":"dQ==","home":"west","type":"hash","encoding":"base64","value":{"Zg==":"/w=="}}`: {
			Value: rdb.Value{Type: rdb.Hash, Members: []rdb.Member{{Name: []byte("f"), Value: []byte{0xff}}}},
		},
	} {
		var out strings.Builder
		e.Key = []byte("k{u}")
		if err := Formats["jsonl"](&out, &e, "west"); err != nil || out.String() != want+"\n" {
			t.Errorf("got %s (%v), want %s", &out, err, want)
		}
	}
}

func TestAFileResumesAtItsLastWholeShard(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	say := func(o *Output, text string) error {
		_, err := io.WriteString(o, text)
		return err
	}
	for _, job := range []string{"another job", "job"} {
		o, err := ToFile(path, job, false)
		must(err)
		must(say(o, job+" 1,"), o.endShard(7, 1), say(o, "half"), o.Close())
	}
	o, err := ToFile(path, "job", false)
	must(err)
	if at, resumes := o.Resumes(); at != 7 || !resumes {
		t.Fatalf("it resumes at %d: %v", at, resumes)
	}
	must(say(o, "2"), o.endShard(7, 2), o.finish(), o.Close())
	content, err := os.ReadFile(path)
	if left, _ := os.ReadDir(filepath.Dir(path)); err != nil || string(content) != "job 1,2" || len(left) != 1 {
		t.Errorf("the file has %q (%v), and the folder %v", content, err, left)
	}
	if _, err := ToFile(path, "job", false); err == nil {
		t.Error("a whole file is overwritten")
	}
}
