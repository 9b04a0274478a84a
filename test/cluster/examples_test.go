package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	// devAddress is how an example names a node of homestead dev.
	devAddress = regexp.MustCompile(`(redis-cli -p |127\.0\.0\.1:)71\d\d`)
	anyPort    = regexp.MustCompile(`\b(71\d\d|6379)\b`)
)

// examplesForDev returns the shell examples of the README and the users' pages that address homestead dev.
func examplesForDev(w world) (examples []string) {
	for _, pattern := range []string{"README.md", "docs/using/*.md", "docs/operating/*.md", "docs/reference/*.md"} {
		pages, err := filepath.Glob("../../" + pattern)
		w.must(err)
		for _, page := range pages {
			text, err := os.ReadFile(page)
			w.must(err)
			for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
				if devAddress.MatchString(block[1]) {
					examples = append(examples, block[1])
				}
			}
		}
	}
	return examples
}

func TestTheManualsShellExamples(t *testing.T) {
	cli, err := exec.LookPath(strings.TrimSuffix(valkeytest.Binary(t), "server") + "cli")
	if err != nil {
		t.Skip("the server has no client beside it")
	}
	dir := t.TempDir()
	w, source := startWith(t, dev.Options{Dir: filepath.Join(dir, "homestead-dev")}), valkeytest.Start(t)
	w.must(source.MSet(t.Context(), "cart:42", "tulips", "order:42:7", "paid").Err())
	// The cluster is running already, and the ports are others.
	const prelude = `homestead() { [ "$1" = dev ] || "$PROGRAM" "$@"; }; redis-cli() { "$CLI" -e "$@"; }` + "\n"
	actualPort := func(port string) string {
		addr := source.Addr
		if n, _ := strconv.Atoi(port); port != "6379" {
			addr = w.cluster.Nodes[n-7100].Addr
		}
		return strings.TrimPrefix(addr, "127.0.0.1:")
	}

	unused := examplesForDev(w)
	for _, step := range []struct{ having, want string }{
		{"ONCE o-1", `^800\n\S+\nOK\n500\nOK\nteapot\n$`},
		{"backup create", `^OK\n(?s:.*)\n1\n(?s:.*)Restored 2 keys.*\nkettle\n$`},
		{"homestead import --from redis://127.0.0.1:6379 --addr 127.0.0.1:7100\n", equals},
		{"--homes", equals},
		{"homestead export", `"key":"cart:\{42\}","partition":"42","home":"eu-north"(?s:.*)errors: 0`},
		{"HS.SCAN", `^0\n(cart:\{42\}\n|order:\{42\}:7\n){2}$`},
		{"HS.ERASE", `^2\n$`},
		{"fault kill", `^500\n500\n$`},
	} {
		i := slices.IndexFunc(unused, func(example string) bool { return strings.Contains(example, step.having) })
		if i < 0 {
			t.Fatalf("the manual has no example with %q", step.having)
		}
		shell := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c", prelude+anyPort.ReplaceAllStringFunc(unused[i], actualPort))
		shell.Dir, shell.Env = dir, append(os.Environ(), "PROGRAM="+devtest.Binary(t), "CLI="+cli)
		if output, err := shell.CombinedOutput(); err != nil || !regexp.MustCompile(step.want).Match(output) {
			t.Fatalf("%sended with %v, and should have printed %#q:\n%s", unused[i], err, step.want, output)
		}
		unused = slices.Delete(unused, i, i+1)
	}
	if len(unused) > 0 {
		t.Errorf("these examples were not run: %q", unused)
	}
}
