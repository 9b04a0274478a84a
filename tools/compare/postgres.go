package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/homestead-db/homestead/internal/lab/bench"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

var postgresPrograms = []string{"initdb", "postgres", "pg_basebackup"}

const postgresSchema = `
CREATE TABLE balances (user_id bigint PRIMARY KEY, amount bigint NOT NULL) WITH (fillfactor = 80);
CREATE TABLE items (user_id bigint, field smallint, payload bytea NOT NULL, PRIMARY KEY (user_id, field)) WITH (fillfactor = 80);
CREATE TABLE orders (user_id bigint, name bytea, payload bytea NOT NULL, PRIMARY KEY (user_id, name));`

// postgresSettings keep the data in memory, checkpoints out of the run, and
// planning off the hot path. Durability is left as it comes.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=2500",
	"shared_buffers=1GB", "wal_buffers=64MB", "max_wal_size=16GB", "checkpoint_timeout=1h", "wal_keep_size=2GB",
	"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "jit=off", "track_activities=off",
	"hot_standby=off",
}

// postgres confirms a write once the home standby and the nearest region's
// have flushed it. With earlyCommit a write commits at once, which frees its
// row locks, and a later commit that does wait confirms its whole batch.
type postgres struct{ earlyCommit bool }

func (p postgres) start(ctx context.Context, l *lab, o *bench.Options) error {
	o.Target, o.Servers = driver.Target{Protocol: p}, l
	for region := range l.workload.Regions {
		primary, err := startPostgresPrimary(ctx, l, region)
		if err != nil {
			return err
		}
		o.Target.Addrs = append(o.Target.Addrs, []string{primary})
	}
	return nil
}

func startPostgresPrimary(ctx context.Context, l *lab, region int) (string, error) {
	name := fmt.Sprintf("r%d_primary", region)
	primary, err := freeAddr()
	if err != nil {
		return "", err
	}
	replicas, err := l.replicas(region, primary)
	if err != nil {
		return "", err
	}
	serve := func(name, addr, setting string, ready func() error) error {
		args := []string{"-D", name, "-p", portOf(addr), "-c", setting}
		for _, setting := range postgresSettings {
			args = append(args, "-c", setting)
		}
		return l.serve(ctx, name, l.command("postgres", args...), syscall.SIGQUIT, ready)
	}
	var standbys []string
	for _, r := range replicas {
		standbys = append(standbys, r.name)
	}
	if err := run(l.command("initdb", "-D", name, "-U", "postgres", "--auth=trust", "--locale=C", "--no-sync", "--no-data-checksums")); err != nil {
		return "", err
	}
	err = serve(name, primary, "synchronous_standby_names=FIRST 2 ("+strings.Join(standbys, ", ")+")", func() error {
		return execute(ctx, primary, "SET LOCAL synchronous_commit = local;"+postgresSchema)
	})
	if err != nil {
		return "", err
	}
	for _, r := range replicas {
		addr, err := freeAddr()
		if err != nil {
			return "", err
		}
		if err := run(l.command("pg_basebackup", "-d", connectionString(primary), "-D", r.name, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")); err != nil {
			return "", err
		}
		err = serve(r.name, addr, "primary_conninfo="+connectionString(r.upstream)+" application_name="+r.name, func() error {
			return execute(ctx, primary, `DO $$ BEGIN ASSERT EXISTS (
				SELECT FROM pg_stat_replication WHERE application_name = '`+r.name+`' AND state = 'streaming'); END $$`)
		})
		if err != nil {
			return "", err
		}
	}
	return primary, nil
}

func connectionString(addr string) string {
	return "host=127.0.0.1 user=postgres dbname=postgres sslmode=disable port=" + portOf(addr)
}

func execute(ctx context.Context, addr, sql string) error {
	conn, err := pgconn.Connect(ctx, connectionString(addr))
	if err != nil {
		return err
	}
	return errors.Join(conn.Exec(ctx, sql).Close(), conn.Close(ctx))
}
