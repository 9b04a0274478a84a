package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// A shopper gives a new user 700 and a cart in a transaction, sends a checkout
// for 300 twice under one id, and returns the balance. It may be repeated.
type shopper func(ctx context.Context, user string) (balance string, err error)

// A library connects a stock client with its default settings.
type library func(t *testing.T, addr string, cluster bool) shopper

// libraries returns the Go clients, and the others if they are installed.
func libraries(t *testing.T) map[string]library {
	all := map[string]library{"go-redis": goRedis, "rueidis": rueidisClient}
	for name, words := range scripts(t, "shop") {
		all[name] = script(words)
	}
	if installed != "" {
		all["valkey-cli"] = commandLine(filepath.Join(installed, "bin", "valkey-cli"))
	}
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
	client := connectGoRedis(t, addr, cluster)
	return func(ctx context.Context, user string) (string, error) {
		balance, cart := keysOf(user)
		// A transaction alone would not refresh the slot map; see docs/using/clients.md.
		if err := client.HGetAll(ctx, cart).Err(); err != nil {
			return "", err
		}
		_, err := client.TxPipelined(ctx, func(tx redis.Pipeliner) error {
			tx.SetNX(ctx, balance, 700, 0)
			tx.HSet(ctx, cart, "kettle", 1)
			return nil
		})
		for i := 0; i < 2 && err == nil; i++ {
			err = client.Do(ctx, anys(checkout(user))...).Err()
		}
		if err != nil {
			return "", err
		}
		return client.Get(ctx, balance).Result()
	}
}

func rueidisClient(t *testing.T, addr string, cluster bool) shopper {
	client := connectRueidis(t, addr, cluster)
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

func script(words []string) library {
	return func(t *testing.T, addr string, cluster bool) shopper {
		ask := startScript(t, words, addr, cluster)
		return func(ctx context.Context, user string) (string, error) {
			answer, err := ask(ctx, user)
			if message, failed := strings.CutPrefix(answer, "error "); failed {
				return "", errors.New(message)
			}
			return answer, err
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
