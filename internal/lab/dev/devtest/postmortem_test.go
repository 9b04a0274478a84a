package devtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

func TestPostmortemMergesLogsAndShowsPanics(t *testing.T) {
	node := func(name string, state dev.State, log string) dev.ManifestNode {
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
		return dev.ManifestNode{Name: name, State: state, Log: path}
	}
	got := postmortem([]dev.ManifestNode{
		node("a", dev.Running, `{"time":"2026-01-01T10:00:01Z","level":"INFO","msg":"leading","node":"a","shard":1}
{"time":"2026-01-01T10:00:03Z","level":"INFO","msg":"leading","node":"a","shard":2}
`),
		node("b", dev.Stopped, `{"time":"2026-01-01T10:00:02Z","msg":"started"}
panic: oh
`),
	})
	const want = `b is stopped
b printed:
panic: oh
10:00:02.000 b: started
10:00:03.000 a: leading (2 times since 10:00:01.000) shard=2`
	if got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}
