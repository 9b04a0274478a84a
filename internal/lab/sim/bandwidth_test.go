package sim

import (
	"testing"
	"time"
)

func TestBusySocketsShareAPipe(t *testing.T) {
	t.Parallel()
	w := &world{}
	p, crossed := &pipe{caps: []int{1_000_000}}, map[string]time.Duration{}
	send := func(name string, s *socket, bytes int) {
		w.carry(p, s, bytes-frameHeaderBytes, second, func() { crossed[name] = w.now })
	}
	var a, b, c socket
	send("large", &a, 1_000_000)
	send("behind it", &a, 100)
	send("beside it", &b, 500_000)
	send("small", &c, 100)
	w.run(10 * second)

	for name, want := range map[string]time.Duration{"small": 0, "beside it": second, "large": 1500 * millisecond} {
		if got, ok := crossed[name]; !ok || got < want || got > want+3*turnTime {
			t.Errorf("%q crossed at %v, want %v", name, got, want)
		}
	}
	if at, ok := crossed["behind it"]; ok {
		t.Errorf("a frame crossed after it had queued for %v", at)
	}
}
