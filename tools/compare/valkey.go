package main

import (
	"os/exec"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// valkey syncs its append-only file on the primary and the replicas that count.
var valkey = redis{
	barrier: []string{"WAITAOF", "1", "2", "0"},
	enough:  func(copies resp.Value) bool { return copies.Next().Int >= 1 && copies.Next().Int >= 2 },
	command: func(l *lab, c replica, port string) *exec.Cmd {
		args := []string{
			"--bind", "127.0.0.1", "--port", port, "--save", "", "--dbfilename", c.name + ".rdb",
			"--appendonly", yesIf(c.counts || c.upstream == ""), "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0",
			"--appenddirname", c.name, "--appendfilename", c.name + ".aof",
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
		}
		if c.upstream != "" {
			args = append(args, "--replicaof", "127.0.0.1", portOf(c.upstream))
		}
		return l.command("valkey-server", args...)
	},
}
