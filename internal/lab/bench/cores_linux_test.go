package bench

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestThreadsMoveOnlyFromTheGivenCores(t *testing.T) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil || all.Count() < 2 {
		t.Skipf("needs two cores: %v", err)
	}
	own, rest := splitCores(all, 1)
	if own.Count() != 1 || rest.Count() != all.Count()-1 || own == rest {
		t.Fatalf("split %v into %v and %v", all, own, rest)
	}
	server := exec.CommandContext(t.Context(), "sleep", "60")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	for i, step := range []struct{ to, from, want unix.CPUSet }{{rest, all, rest}, {own, all, rest}, {all, rest, all}} {
		moveThreads(server.Process.Pid, step.to, step.from)
		var got unix.CPUSet
		if err := unix.SchedGetaffinity(server.Process.Pid, &got); err != nil || got != step.want {
			t.Fatalf("step %d: on %v, want %v; %v", i, got, step.want, err)
		}
	}
}
