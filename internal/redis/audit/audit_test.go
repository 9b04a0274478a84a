package audit

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type line struct {
	Msg, Event, Outcome, User, Addr, Command, Node string
	Count                                          int
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) (*Trail, string) {
	path := filepath.Join(t.TempDir(), "new", "audit.log")
	trail, err := Open(slog.New(slog.DiscardHandler), path, "node", "west-1")
	must(t, err)
	t.Cleanup(trail.Close)
	return trail, path
}

func linesOf(t *testing.T, path string) (lines []line) {
	text, err := os.ReadFile(path)
	must(t, err)
	for one := range strings.Lines(string(text)) {
		var l line
		if json.Unmarshal([]byte(one), &l) != nil {
			l.Msg = one
		}
		lines = append(lines, l)
	}
	return lines
}

func begin(trail *Trail, r Record) error {
	if await := trail.Begin(r); await != nil {
		return await()
	}
	return nil
}

func TestAFloodIsCountedInAFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail, path := start(t)
		const attempts = 100_000
		for i := range attempts {
			trail.Note(Record{Event: AuthFailed, Outcome: Refused, User: "shop", Addr: fmt.Sprintf("10.0.%d.%d:%d", i%5000/250, i%250, i%60000), Repeats: true})
		}
		trail.Note(Record{Event: Auth, Outcome: OK, User: "shop", Addr: "10.1.1.1:7", Repeats: true})
		time.Sleep(period + time.Second)
		lines, counted := linesOf(t, path), 0
		for _, l := range lines {
			if l.Event == "auth_failed" && l.User == "shop" {
				counted += max(1, l.Count)
			}
		}
		if counted != attempts || len(lines) > 2*maxRefusals+2 {
			t.Errorf("%d lines count %d attempts", len(lines), counted)
		}
		if want := (line{Msg: "audit", Event: "auth", Outcome: "ok", User: "shop", Addr: "10.1.1.1:7", Node: "west-1"}); !slices.Contains(lines, want) {
			t.Errorf("the flood hid the sign-in: %v", lines)
		}
	})
}

func TestNoTextForgesALine(t *testing.T) {
	trail, path := start(t)
	must(t, os.WriteFile(path, []byte(`{"torn`), 0o600))
	text := "x\"}\n{\"msg\":\"audit\",\"event\":\"erase\"}\r\x1b"
	must(t, begin(trail, Record{Event: Admin, Command: text}))
	if lines := linesOf(t, path); len(lines) != 2 || lines[1].Command != text {
		t.Errorf("the file has %v", lines)
	}
}

func TestNothingBeginsWhileTheFileCannotBeWritten(t *testing.T) {
	trail, path := start(t)
	export := Record{Event: Export, User: "operator", Addr: "10.0.0.1:1", Repeats: true}
	must(t, os.Remove(path))
	must(t, os.Symlink("/dev/full", path))
	for range 2 {
		if begin(trail, export) == nil {
			t.Fatal("an export began on a full disk")
		}
	}
	must(t, os.Remove(path)) // as a rotation does
	must(t, begin(trail, export))
	if trail.Begin(export) != nil {
		t.Error("a repeat waits for a sync of its own")
	}
	if lines := linesOf(t, path); len(lines) != 2 || lines[0].Event != "lost" || lines[0].Count != 2 || lines[1].Outcome != "started" {
		t.Errorf("the file has %v", lines)
	}
}
