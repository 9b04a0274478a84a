package config

import (
	"fmt"
	"path/filepath"
	"runtime/debug"
	"testing"
)

func TestMoreMemoryThanThereIsIsRefused(t *testing.T) {
	// The machine that runs init may be smaller than the nodes', so only they refuse.
	out := generated(t, fmt.Sprintf("memory = '%d'\n", MachineMemoryBytes()+1<<20)+example)
	_, err := Load(filepath.Join(out, "eu-1", FileName))
	wantError(t, err, "this machine or its control group has only")
}

func TestMemoryStaysWithinGOMEMLIMIT(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "300MiB")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(300 << 20))
	if got := load(generated(t, example), "eu-1").MemoryBytes; got != 100<<20 {
		t.Errorf("the default is %d bytes", got)
	}
	_, err := Load(filepath.Join(generated(t, "memory = '400MiB'\n"+example), "eu-1", FileName))
	wantError(t, err, "memory is 400 MiB, and GOMEMLIMIT allows only 300 MiB")
}
