package clients

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

// A shopper gives a new user 700 and a cart in a transaction, sends a checkout
// for 300 twice under one id, and returns the balance. It may be repeated.
type shopper func(ctx context.Context, user string) (balance string, err error)

// A library connects a stock client with its default settings.
type library func(t *testing.T, addr string, cluster bool) shopper

// libraries returns the Go clients, and the others if HOMESTEAD_TEST_CLIENTS
// names a folder with bin/python (with redis-py), bin/valkey-cli and
// node_modules (with ioredis and redis).
func libraries(t *testing.T) map[string]library {
	all := map[string]library{"go-redis": goRedis, "rueidis": rueidisClient}
	dir := os.Getenv("HOMESTEAD_TEST_CLIENTS")
	if dir == "" {
		t.Log("HOMESTEAD_TEST_CLIENTS is not set, so only the Go clients run")
		return all
	}
	t.Setenv("NODE_PATH", filepath.Join(dir, "node_modules"))
	all["redis-py"] = script(filepath.Join(dir, "bin", "python"), "testdata/shop.py")
	all["ioredis"] = script("node", "testdata/shop.js", "ioredis")
	all["node-redis"] = script("node", "testdata/shop.js", "node-redis")
	all["valkey-cli"] = commandLine(filepath.Join(dir, "bin", "valkey-cli"))
	return all
}

func keysOf(user string) (balance, cart string) {
	return "balance:{" + user + "}", "cart:{" + user + "}"
}

func checkout(user string) []string {
	return strings.Fields(strings.ReplaceAll(`HS.DO balance:{u} ONCE o-7 RUN
		4 HS.REQUIRE balance:{u} >= 300
		3 DECRBY balance:{u} 300
		3 SET order:{u} kettle
		2 DEL cart:{u}`, "{u}", "{"+user+"}"))
}

func goRedis(t *testing.T, addr string, cluster bool) shopper {
	client := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: cluster})
	t.Cleanup(func() { _ = client.Close() })
	return func(ctx context.Context, user string) (string, error) {
		balance, cart := keysOf(user)
		// A transaction alone would not refresh the slot map; see docs/clients.md.
		if err := client.HGetAll(ctx, cart).Err(); err != nil {
			return "", err
		}
		_, err := client.TxPipelined(ctx, func(tx redis.Pipeliner) error {
			tx.SetNX(ctx, balance, 700, 0)
			tx.HSet(ctx, cart, "kettle", 1)
			return nil
		})
		var words []any
		for _, word := range checkout(user) {
			words = append(words, word)
		}
		for i := 0; i < 2 && err == nil; i++ {
			err = client.Do(ctx, words...).Err()
		}
		if err != nil {
			return "", err
		}
		return client.Get(ctx, balance).Result()
	}
}

func rueidisClient(t *testing.T, addr string, cluster bool) shopper {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: !cluster})
	must(t, err)
	t.Cleanup(client.Close)
	return func(ctx context.Context, user string) (string, error) {
		balance, cart := keysOf(user)
		err := client.DoMulti(ctx,
			client.B().Multi().Build(),
			client.B().Setnx().Key(balance).Value("700").Build(),
			client.B().Hset().Key(cart).FieldValue().FieldValue("kettle", "1").Build(),
			client.B().Exec().Build(),
		)[3].Error()
		words := checkout(user)
		for i := 0; i < 2 && err == nil; i++ {
			err = client.Do(ctx, client.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()).Error()
		}
		if err != nil {
			return "", err
		}
		return client.Do(ctx, client.B().Get().Key(balance).Build()).ToString()
	}
}

// script runs a shopper from testdata, in one process for the whole test.
func script(words ...string) library {
	return func(t *testing.T, addr string, cluster bool) shopper {
		host, port, _ := net.SplitHostPort(addr)
		process := exec.CommandContext(t.Context(), words[0], words[1:]...)
		process.Args, process.Stderr = append(process.Args, modeName(cluster), host, port), os.Stderr
		input, err := process.StdinPipe()
		must(t, err)
		output, err := process.StdoutPipe()
		must(t, err)
		must(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
		lines := bufio.NewScanner(output)
		return func(ctx context.Context, user string) (string, error) {
			defer context.AfterFunc(ctx, func() { _ = process.Process.Kill() })()
			if _, err := fmt.Fprintln(input, user); err != nil || !lines.Scan() {
				return "", errors.New("the script has ended")
			}
			if message, failed := strings.CutPrefix(lines.Text(), "error "); failed {
				return "", errors.New(message)
			}
			return lines.Text(), nil
		}
	}
}

func commandLine(binary string) library {
	return func(_ *testing.T, addr string, cluster bool) shopper {
		args := []string{"--no-raw", "-u", "redis://" + addr}
		if cluster {
			args = append(args, "-c")
		}
		return func(ctx context.Context, user string) (string, error) {
			balance, cart := keysOf(user)
			process := exec.CommandContext(ctx, binary, args...)
			process.Stdin = strings.NewReader(fmt.Sprintf("MULTI\nSETNX %s 700\nHSET %s kettle 1\nEXEC\n", balance, cart))
			if output, err := process.CombinedOutput(); err != nil || !strings.Contains(string(output), "2) (integer)") {
				return "", fmt.Errorf("%s: %w", output, err)
			}
			var output []byte
			for _, words := range [][]string{checkout(user), checkout(user), {"GET", balance}} {
				var err error
				output, err = exec.CommandContext(ctx, binary, slices.Concat([]string{"-e"}, args, words)...).CombinedOutput()
				if err != nil {
					return "", fmt.Errorf("%s: %w", output, err)
				}
			}
			return strings.Trim(string(output), "\"\n"), nil
		}
	}
}

func modeName(cluster bool) string {
	if cluster {
		return "cluster"
	}
	return "standalone"
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
