package progress

import (
	"strings"
	"testing"
	"time"
)

func TestALineHasTheTimeLeftOnlyIfThatIsKnown(t *testing.T) {
	var out strings.Builder
	m := New(&out, "copying", Keys, 4000)
	m.Stop()
	m.Add(1000)
	if got, want := m.line(10*time.Second), "copying: 1,000 keys of 4,000 keys (25%), 100 keys/s, 30s left"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	m.SetTotal(0)
	if got, want := m.line(10*time.Second), "copying: 1,000 keys, 100 keys/s"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if m.Done(); !strings.Contains(out.String(), "copying: 1,000 keys in ") {
		t.Errorf("the last line is %q", out.String())
	}
}
