package clients

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// unguarded is what a transaction appends whose watched key has changed.
const unguarded = "unguarded"

// asPlainlyWritten sends pipelines and transactions as a program does that knows of no trap.
func asPlainlyWritten(turn int, b batch) batch {
	list := b.Commands[0][1]
	switch turn % 4 {
	case 0:
		return asOneCommand(turn, b)
	case 1:
		b.Watch = list
	case 2:
		return batch{Watch: list + ":guard", Spoil: true, Commands: [][]string{{"RPUSH", list, unguarded}}}
	}
	return b
}

func TestNothingRunsTwiceOrUnguardedThroughPlannedWork(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	must(t, cluster.Fault("spawn", region))
	nodes, clients := cluster.Manifest().NodesIn(region), map[string]sender{}
	for name, connect := range senders(t, withRestarts) {
		clients[name], clients[name+"-standalone"] = connect(t, nodes[0].Addr, true), connect(t, nodes[0].Addr, false)
	}
	appenders, stop := startAppenders(t, region, clients, asPlainlyWritten)
	awaitProgress(t, "at the start", appenders)

	for i, node := range nodes[:3] {
		must(t, syscall.Kill(node.PID, syscall.SIGTERM))
		await(t, node.Name+" to exit", func() bool { return cluster.Manifest().NodesIn(region)[i].State != dev.Running })
		must(t, cluster.Fault("start", node.Name))
		awaitReady(t, node)
		awaitProgress(t, "after restarting "+node.Name, appenders)
	}
	operator{t, cluster, region}.orderAt(1, "replace", 0, 3)
	awaitRounds(t, "after the drain", time.Minute, appenders)
	stop()
	witness := connectGoRedis(t, nodes[1].Addr, false)
	for _, a := range appenders {
		a.expectEachWriteOnce(t, witness)
	}
}

func TestNoAbandonedWriteLandsThroughAPausedNode(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	nodes := cluster.Manifest().NodesIn(region)
	var keys []string
	var abandon []func()
	for name, connect := range senders(t) {
		send, b := connect(t, nodes[0].Addr, false), batch{}
		for user := range usersPerRound {
			keys = append(keys, fmt.Sprintf("order:{%s/%d}:%s", region, user, name))
			b.Commands = append(b.Commands, []string{"SET", keys[len(keys)-1], "paid"})
		}
		_, err := send(t.Context(), batch{Commands: [][]string{{"GET", b.Commands[0][1]}, {"GET", b.Commands[0][1]}}}) // to connect
		must(t, err)
		abandon = append(abandon, func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, _ = send(ctx, b) // a script is killed
		})
	}
	must(t, cluster.Fault("pause", nodes[0].Name))
	var waiting sync.WaitGroup
	for _, send := range abandon {
		waiting.Go(send)
	}
	waiting.Wait()

	onEachKey := func(addr string, command func(key string) []any) (replies []redis.Cmder) {
		client := connectGoRedis(t, addr, false)
		await(t, "answers from "+addr, func() bool {
			pipeline := client.Pipeline()
			for _, key := range keys {
				pipeline.Do(t.Context(), command(key)...)
			}
			var err error
			replies, err = pipeline.Exec(t.Context())
			return err == nil
		})
		return replies
	}
	onEachKey(nodes[1].Addr, func(key string) []any { return []any{"SET", key, "shipped"} })
	must(t, cluster.Fault("resume", nodes[0].Name))
	onEachKey(nodes[0].Addr, func(key string) []any { return []any{"SET", key + ":behind", 1} })
	for _, reply := range onEachKey(nodes[0].Addr, func(key string) []any { return []any{"HS.DO", key, "READ", "strong", "RUN", 2, "GET", key} }) {
		if !strings.HasSuffix(reply.String(), "[shipped]]") {
			t.Errorf("an abandoned write has landed: %v", reply)
		}
	}
}

// awaitProgress waits until each has had a few more batches confirmed.
func awaitProgress(t *testing.T, when string, appenders []*appender) {
	for _, a := range appenders {
		before := a.batches.Load()
		await(t, a.name+" to go on "+when, func() bool { return a.batches.Load() >= before+2 })
	}
}

func awaitReady(t *testing.T, node dev.ManifestNode) {
	await(t, node.Name+" to be ready", func() bool {
		response, err := http.Get("http://" + node.HTTP + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}
