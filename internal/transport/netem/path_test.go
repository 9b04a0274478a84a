package netem

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

func TestAStallHoldsUpTheStreamAfterItsFrameIsForgotten(t *testing.T) {
	links, err := CreateLinks(filepath.Join(t.TempDir(), "links"))
	if err != nil {
		t.Fatal(err)
	}
	loop, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Run(nil)
	defer loop.Stop()
	p := links.Path(0, 1, time.Second)
	p.Open(loop, nil, nil, nil)
	defer p.Close()

	const soon, late = time.Hour, 2 * time.Hour
	p.Carry(soon, 1, nil, 10)
	p.Carry(late, 2, nil, 20)
	if p.Overtakes(soon, 1) || !p.Overtakes(soon, 2) || !p.Overtakes(late, 3) {
		t.Error("a repeat is of use unless the stream's copy is known to come no later")
	}
	p.Forget(2)
	p.Carry(soon, 3, nil, 40)
	if !p.Overtakes(soon, 3) {
		t.Error("a frame passed the one before it")
	}
	if held, carried := p.Held(), links.Between(1, 0).Bytes(); held != 40 || carried != 30 {
		t.Errorf("%d bytes are held, and %d carried", held, carried)
	}
}
