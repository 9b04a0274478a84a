package server

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/redis/activity"
)

func TestTheSlowLogHasKeysAndNoValues(t *testing.T) {
	t.Parallel()
	r := startRig(t, func(o *Options, _ *limits) { o.Users = testUsers(t) })
	p := r.dial()
	p.play("AUTH default-secret -> OK\nSLOWLOG GET -> -NOPERM…\nAUTH root root-secret -> OK\nCLIENT SETNAME till -> OK")
	r.backend.hold()
	p.send("HS.DO {u} RUN 3 SET card:{u} private")
	calls := r.backend.take(t, 1)
	time.Sleep(activity.SlowWrite)
	r.backend.answer(calls)
	p.expect("[… [OK]]")
	p.play(`SLOWLOG GET -> [[0 … ["HS.DO" "SET" "card:{u}" "... (1 more arguments)"] "127.0.0.1:…" "till"]]
		SLOWLOG GET 0 -> []
		SLOWLOG GET -2 -> -ERR count…
		SLOWLOG LEN -> 1
		SLOWLOG RESET -> OK
		SLOWLOG GET -1 -> []`)
}

func TestPlainReadsAreCountedAndSampled(t *testing.T) {
	t.Parallel()
	p := startRig(t, nil).dial()
	p.play("SET hot 1 -> OK")
	p.send(slices.Repeat([]string{"GET hot"}, 2000)...)
	p.expect(slices.Repeat([]string{`"1"`}, 2000)...)
	if p.send("OBJECT FREQ hot"); p.receive().Int == 0 {
		t.Error("the key is not hot")
	}
	p.play(`OBJECT FREQ cold -> 0
		OBJECT ENCODING hot -> -ERR unknown subcommand…
		INFO commandstats -> …cmdstat_get:calls=2000,…cmdstat_set:calls=1,…
		INFO memory -> …used_memory:…`)
}
