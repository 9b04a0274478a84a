package main

import (
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Both scripts take the balance, order and cart keys, and then the order.
var (
	checkoutScript = newScript(`
if (tonumber(redis.call('GET', KEYS[1])) or 0) < %[1]d then return redis.error_reply('ABORTED no funds') end
redis.call('SET', KEYS[2], ARGV[1])
redis.call('DEL', KEYS[3])
return redis.call('DECRBY', KEYS[1], %[1]d)`, driver.Price)
	loadScript = newScript(`
redis.call('MSET', KEYS[1], '%d', KEYS[2], ARGV[1])
for i = 2, #ARGV do redis.call('HSET', KEYS[3], i - 2, ARGV[i]) end
return 1`, driver.TopUpAmount)
)

type script struct{ source, sha string }

func newScript(format string, amount int64) script {
	source := fmt.Sprintf(format, amount)
	return script{source, fmt.Sprintf("%x", sha1.Sum([]byte(source)))}
}

// valkey sends the same plain commands as Homestead gets. A checkout is a
// script, and WAITAOF confirms each batch of writes.
type valkey struct{ driver.Homestead }

func startValkey(ctx context.Context, l *lab, o *bench.Options) error {
	o.Target, o.Servers = driver.Target{Protocol: valkey{}}, l
	ask := func(addr string, words ...string) (resp.Value, error) {
		return o.Target.Ask(ctx, addr, time.Second, words...)
	}
	serve := func(name, state string, args ...string) (string, error) {
		addr, err := freeAddr()
		if err != nil {
			return "", err
		}
		cmd := l.command("valkey-server", append([]string{
			"--bind", "127.0.0.1", "--port", portOf(addr), "--save", "", "--dbfilename", name + ".rdb",
			"--appenddirname", name, "--appendfilename", name + ".aof", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0",
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
		}, args...)...)
		return addr, l.serve(ctx, name, cmd, syscall.SIGKILL, func() error {
			info, err := ask(addr, "INFO", "replication")
			if err == nil && !strings.Contains(string(info.Bytes), state) {
				err = errors.New("it has not reached " + state)
			}
			return err
		})
	}
	for region := range l.workload.Regions {
		primary, err := serve(fmt.Sprintf("r%d_primary", region), "role:master", "--appendonly", "yes")
		if err != nil {
			return err
		}
		replicas, err := l.replicas(region, primary)
		if err != nil {
			return err
		}
		for _, r := range replicas {
			durable := map[bool]string{true: "yes", false: "no"}[r.counts]
			if _, err := serve(r.name, "master_link_status:up", "--appendonly", durable, "--replicaof", "127.0.0.1", portOf(r.upstream)); err != nil {
				return err
			}
		}
		for _, s := range []script{checkoutScript, loadScript} {
			if _, err := ask(primary, "SCRIPT", "LOAD", s.source); err != nil {
				return err
			}
		}
		o.Target.Addrs = append(o.Target.Addrs, []string{primary})
	}
	return nil
}

func (valkey) Pool(lane driver.Lane) (driver.Sharing, int) {
	switch lane {
	case driver.Reads, driver.DetourReads:
		return driver.Pipelined, 1
	case driver.Bulk:
		return driver.Batched, 4
	}
	return driver.Batched, 256 // WAITAOF blocks its connection
}

func (v valkey) AppendRequest(b []byte, r *driver.Request) []byte {
	s := checkoutScript
	switch r.Kind {
	case driver.Barrier:
		return resp.AppendCommand(b, "WAITAOF", "1", "2", "0")
	case driver.Checkout:
	case driver.Load:
		s = loadScript
	default:
		return v.Homestead.AppendRequest(b, r)
	}
	b = resp.AppendArray(b, 7+len(r.Items))
	for _, word := range [...]string{"EVALSHA", s.sha, "3"} {
		b = resp.AppendBulkString(b, word)
	}
	b = driver.AppendKey(b, "balance", r.Tag, nil)
	b = driver.AppendKey(b, "order", r.Tag, r.Order)
	b = driver.AppendKey(b, "cart", r.Tag, nil)
	b = resp.AppendBulk(b, r.Payload)
	for _, item := range r.Items {
		b = resp.AppendBulk(b, item)
	}
	return b
}

func (valkey) ParseReply(buffer []byte, r *driver.Request, reply *driver.Reply) (int, error) {
	value, size, err := resp.ParseReply(buffer)
	switch {
	case size == 0:
	case r.Kind != driver.Barrier:
		driver.Interpret(value, r.Kind, reply)
	case value.Next().Int < 1 || value.Next().Int < 2:
		reply.Status, reply.Cause = driver.Unknown, "WAITAOF counted too few copies"
	}
	return size, err
}
