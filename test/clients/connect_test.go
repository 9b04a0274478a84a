package clients

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// installed, unless empty, is a folder with bin/python (with redis-py), bin/valkey-cli
// and node_modules (with ioredis and redis).
var installed = os.Getenv("HOMESTEAD_TEST_CLIENTS")

// tunedVariable, if set, has cluster clients do what the manual advises for
// programs that send nothing but transactions.
const tunedVariable = "HOMESTEAD_TEST_TUNED"

// pollingVariable, if set, has go-redis and rueidis ask for the slot map each second, as the manual advises.
const pollingVariable = "HOMESTEAD_TEST_POLLING"

// withRestarts says that a standalone client's only node will be down for a while.
const withRestarts = "HOMESTEAD_TEST_RESTARTS=1"

func connectGoRedis(t *testing.T, addr string, cluster bool) redis.UniversalClient {
	if cluster && os.Getenv(tunedVariable)+os.Getenv(pollingVariable) != "" {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, ClusterStateReloadInterval: time.Second})
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	client := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: cluster})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func connectRueidis(t *testing.T, addr string, cluster bool) rueidis.Client {
	options := rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: !cluster}
	if os.Getenv(pollingVariable) != "" {
		options.ClusterOption.ShardsRefreshInterval = time.Second
	}
	client, err := rueidis.NewClient(options)
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

// scripts returns the command that runs a script of testdata, for each installed client.
func scripts(t *testing.T, name string) map[string][]string {
	if installed == "" {
		t.Log("HOMESTEAD_TEST_CLIENTS is not set, so only the Go clients run")
		return nil
	}
	path, modules := filepath.Join("testdata", name), "NODE_PATH="+filepath.Join(installed, "node_modules")
	return map[string][]string{
		"redis-py":   {filepath.Join(installed, "bin", "python"), path + ".py"},
		"ioredis":    {"env", modules, "node", path + ".js", "ioredis"},
		"node-redis": {"env", modules, "node", path + ".js", "node-redis"},
	}
}

var errScriptEnded = errors.New("the script has ended")

// launch starts one process for the whole test.
func launch(t *testing.T, words []string, addr string, cluster bool) (*os.Process, io.Writer, io.Reader) {
	host, port, _ := net.SplitHostPort(addr)
	process := exec.CommandContext(t.Context(), words[0], words[1:]...)
	process.Args, process.Stderr = append(process.Args, modeName(cluster), host, port), os.Stderr
	input, err := process.StdinPipe()
	must(t, err)
	output, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	return process.Process, input, output
}

// startScript launches one that answers a line with a line.
func startScript(t *testing.T, words []string, addr string, cluster bool) (ask func(context.Context, string) (string, error)) {
	process, input, output := launch(t, words, addr, cluster)
	lines := bufio.NewScanner(output)
	return func(ctx context.Context, line string) (string, error) {
		defer context.AfterFunc(ctx, func() { _ = process.Kill() })()
		if _, err := fmt.Fprintln(input, line); err != nil || !lines.Scan() {
			return "", errScriptEnded
		}
		return lines.Text(), nil
	}
}

func anys(words []string) (args []any) {
	for _, word := range words {
		args = append(args, word)
	}
	return args
}
