package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/bench"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/dev"
)

// homesteadNodes are in each region.
const homesteadNodes = 3

// startHomestead builds this checkout, and starts it with default settings.
func startHomestead(ctx context.Context, l *lab, o *bench.Options) error {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/homestead-db/homestead").Output()
	if err != nil {
		return fmt.Errorf("finding Homestead's source (run this from tools/compare): %w", err)
	}
	binary := filepath.Join(l.dir, "homestead")
	if err := run(exec.CommandContext(ctx, "go", "build", "-C", strings.TrimSpace(string(root)), "-o", binary, "./cmd/homestead")); err != nil {
		return err
	}
	return build(binary).start(ctx, l, o)
}

// A build is the path of a Homestead program.
type build string

func (b build) start(ctx context.Context, l *lab, o *bench.Options) error {
	cluster, err := dev.Start(ctx, dev.Options{
		Dir: filepath.Join(l.dir, "cluster"), Workload: l.workload, Nodes: homesteadNodes, MemoryBytes: l.memoryBytes, Binary: string(b), Log: os.Stderr,
	})
	if err != nil {
		return err
	}
	l.cleanups = append(l.cleanups, cluster.Stop)
	o.Target = driver.Target{Protocol: driver.Homestead{}, FollowSlots: true}
	return o.UseCluster(cluster.ManifestPath(), nil)
}
