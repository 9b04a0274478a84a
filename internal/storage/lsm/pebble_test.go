package lsm

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/pace"
)

func TestMergesArePutOffWhileTheNodeIsPressed(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *Pebble){
		"until it no longer is": func(t *testing.T, p *Pebble) {
			p.engine.Pace.Pressed.Store(false)
			addLayers(t, p, 1)
		},
		"until its disk begins to fill": func(t *testing.T, p *Pebble) {
			p.engine.Pace.Roomy.Store(false)
			addLayers(t, p, 1)
		},
		"but not for ever": func(t *testing.T, p *Pebble) { addLayers(t, p, 2) },
		"unless one is asked for": func(t *testing.T, p *Pebble) {
			if err := p.Compact(t.Context(), SpanOfBanks(0, 0)); err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := openInMemory(t)
			addLayers(t, p, 1) // which goes straight to the last level
			p.engine.Pace.Pressed.Store(true)
			p.engine.Pace.Roomy.Store(true)
			layers := p.depth + putOffLayers - 2
			if addLayers(t, p, layers); p.layers.Load() != layers || p.db.Metrics().Compact.NumInProgress > 0 {
				t.Fatalf("a merge began, and %d of %d layers are left", p.layers.Load(), layers)
			}
			if end(t, p); p.Urgency() > 0 {
				t.Errorf("the wait has made the merge urgent: %v", p.Urgency())
			}
			for p.Backlog(); p.layers.Load() >= p.depth; p.Backlog() {
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func openInMemory(t *testing.T) *Pebble {
	e := NewPebbleEngine(Config{
		FS: vfs.NewMem(), Pace: pace.New(nil, nil), Logger: slog.New(slog.DiscardHandler), BlockCacheBytes: 1 << 20,
		Fatal: func(err error) { panic(err) },
	})
	e.Pace.Instant = true
	t.Cleanup(e.Close)
	base, err := e.Open("/", func(Base) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = base.Close() })
	return base.(*Pebble)
}

func addLayers(t *testing.T, p *Pebble, layers int32) {
	for range layers {
		if err := p.Write(nil, func(b Batch) error { return b.Set([]byte("\x00key"), nil) }); err != nil {
			t.Fatal(err)
		}
	}
}
