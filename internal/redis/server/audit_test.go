package server

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/audit"
)

// startAudited returns a rig, the path of its audit file, and a function that checks the records since its last call.
func startAudited(t *testing.T) (_ *rig, path string, expect func(want ...string)) {
	path = filepath.Join(t.TempDir(), "audit.log")
	trail, err := audit.Open(slog.New(slog.DiscardHandler), path)
	must(t, err)
	t.Cleanup(trail.Close)
	keeper := userWith(t, "keeper", access.Write)
	keeper.NoErase = true
	users := usersOf(t, userWith(t, "root", access.Admin), userWith(t, "shop", access.Write), userWith(t, "carts", access.Write, "cart:*"), keeper)
	seen := 0
	return startRig(t, func(o *Options, _ *limits) { o.Users, o.Audit = users, trail }), path, func(want ...string) {
		t.Helper()
		var lines []string
		eventually(t, "the file has the records", func() bool {
			text, _ := os.ReadFile(path)
			if strings.Contains(string(text), "secret") {
				t.Fatalf("the file has a password or a value: %s", text)
			}
			lines = strings.Split(string(text), "\n")
			return len(lines) > seen+len(want)
		})
		for _, w := range want {
			var r struct{ Event, Outcome, User, Addr, Command, Partition string }
			must(t, json.Unmarshal([]byte(lines[seen]), &r))
			got := strings.Join(strings.Fields(strings.Join([]string{r.Event, r.Outcome, r.User, r.Command, r.Partition}, " ")), " ")
			if seen++; got != w || r.Event != "lost" && !strings.HasPrefix(r.Addr, "127.0.0.1:") {
				t.Fatalf("got %q from %q, want %q", got, r.Addr, w)
			}
		}
	}
}

func TestSignInsRefusalsAndOrdersAreRecorded(t *testing.T) {
	t.Parallel()
	r, _, expect := startAudited(t)
	r.dial().play(`GET k -> -NOAUTH…
		AUTH secret-in-the-wrong-place x -> -WRONGPASS…
		AUTH root secret-mistyped -> -WRONGPASS…
		HELLO 2 AUTH carts secret -> […
		SET pay:{u} secret -> -NOPERM…
		SET pay:{u} secret -> -NOPERM…
		HS.DO {u} RUN 4 EVAL return(redis.call('get','pay:{u}')) 1 cart:{u} -> -NOPERM…
		HS.FEED CREATE all MATCH * -> -NOPERM…
		AUTH root secret -> OK
		HS.ADMIN echo a b -> "a b"
		HS.ADMIN status -> -ERR…
		HS.ADMIN STREAM id secret -> -ERR…
		HS.ADMIN START-TASK copy url secret -> -ERR…
		HS.ADMIN START-TASK secret -> -ERR…
		CLIENT KILL USER nobody -> 0
		HS.LOAD {u} 1 0 9 secret -> -…
		SLOWLOG LEN -> …`)
	expect("denied refused GET", "auth_failed refused", "auth_failed refused root", "auth ok carts",
		"denied refused carts SET", "denied refused carts EVAL", "denied refused carts HS.FEED", "auth ok root",
		"admin started root HS.ADMIN ECHO a b", "admin ok root HS.ADMIN ECHO a b", "admin failed root HS.ADMIN STATUS",
		"export started root HS.ADMIN STREAM", "export failed root HS.ADMIN STREAM",
		"admin started root HS.ADMIN START-TASK copy url", "admin failed root HS.ADMIN START-TASK copy url",
		"admin started root HS.ADMIN START-TASK", "admin failed root HS.ADMIN START-TASK",
		"admin started root CLIENT KILL USER nobody", "admin ok root CLIENT KILL USER nobody",
		"admin started root HS.LOAD", "admin failed root HS.LOAD", "admin ok root SLOWLOG LEN")
}

func TestAFloodOfFailuresIsCountedAndHidesNoOrder(t *testing.T) {
	t.Parallel()
	const rounds, guesses = 5000, 10 // of which each takes a slow hash
	r, path, _ := startAudited(t)
	stranger, carts := r.dial(), r.dial()
	carts.play("AUTH carts secret -> OK")
	names := strings.Fields("GET INCR DECR TTL PTTL TYPE STRLEN LLEN SCARD ZCARD HLEN XLEN DEL EXISTS LPOP RPOP SPOP HKEYS HVALS PERSIST")
	for i := range rounds {
		request := fmt.Sprintf("%s secret%d", names[i%len(names)], i)
		stranger.play(request + " -> -NOAUTH…")
		if carts.play(request + " -> -NOPERM…"); i%(rounds/guesses) == 0 {
			r.dial().play(fmt.Sprintf("AUTH secret%d x -> -…", i))
		}
	}
	r.dial().play(`AUTH root secret -> OK
		HS.ADMIN echo a -> "a"`)
	r.options.Audit.Close()
	text, err := os.ReadFile(path)
	must(t, err)
	counts := map[string]int{}
	for line := range strings.Lines(string(text)) {
		var record struct {
			Event string
			Count int
		}
		must(t, json.Unmarshal([]byte(line), &record))
		counts[record.Event] += max(1, record.Count)
	}
	if want := map[string]int{"denied": 2 * rounds, "auth_failed": guesses, "auth": 2, "admin": 2}; !maps.Equal(counts, want) {
		t.Errorf("the file counts %v, want %v", counts, want)
	}
	if len(text) > 20<<10 || strings.Contains(string(text), "secret") {
		t.Errorf("the file has %d bytes: %.2000s", len(text), text)
	}
}

// erasures are all the ways to ask for one, of the partition v.
var erasures = []string{
	"HS.ERASE {v}",
	"HS.DO {v} ONCE id RUN 2 HS.ERASE {v}",
	"FCALL hs.do 1 {v} RUN 2 HS.ERASE {v}",
	"HS.DO {u} RUN 3 HS.SEND HS.ERASE {v}",
	"EVAL return(redis.call('hs.erase',KEYS[1])) 1 {v}",
	"EVAL return(redis.call('hs.send','HS.ERASE','{w}')) 1 {v}",
	"HS.DO {u} RUN 5 HS.SEND EVAL return(redis.call('hs.erase',KEYS[1])) 1 {v}",
}

func TestEveryErasureIsRecordedOrDenied(t *testing.T) {
	t.Parallel()
	r, _, expect := startAudited(t)
	p := r.dial()
	p.play("AUTH shop secret -> OK")
	expect("auth ok shop")
	for _, request := range erasures {
		p.play(request + " -> …")
		name := "HS.ERASE"
		if strings.Contains(request, "EVAL") {
			name = "EVAL"
		}
		expect("erase started shop "+name+" v", "erase ok shop "+name+" v")
	}
	p.play(`WATCH hs.erase -> OK
		UNWATCH -> OK
		MULTI -> OK
		HS.REQUIRE {v}k EXISTS -> QUEUED
		HS.ERASE {v} -> QUEUED
		EXEC -> -ABORTED…`)
	expect("erase started shop HS.ERASE v", "erase failed shop HS.ERASE v")

	r.backend.hold()
	p.send("HS.ERASE {v}")
	calls := r.backend.take(t, 1)
	expect("erase started shop HS.ERASE v")
	must(t, p.Close())
	endAs(calls[0], call.Unknown, "the home is lost")
	expect("erase unknown shop HS.ERASE v")

	p = r.dial()
	p.play("AUTH keeper secret -> OK\nSET {v}k 1 -> OK")
	for _, request := range erasures {
		p.play(request + " -> -NOPERM User keeper has erase = false")
	}
	p.play(`EVAL return(redis.call(ARGV[1],KEYS[1])) 1 {v} hs.erase -> -ERR a script that erases…
		EVAL return(redis.call('hs.send',ARGV[1],'{v}')) 1 {u} hs.erase -> -ERR a script that erases…
		EVAL return(redis.call('hs.send','eval',ARGV[1],1,'{v}')) 1 {u} redis.call('hs.erase',KEYS[1]) -> -ERR a script that erases…
		GET {v}k -> "1"`)
}

func TestAUserWhoMayNotEraseWritesByNoScriptBesideOldHomes(t *testing.T) {
	t.Parallel()
	keeper := userWith(t, "keeper", access.Write)
	keeper.NoErase = true
	users := usersOf(t, keeper, userWith(t, "shop", access.Write))
	r := startRig(t, func(o *Options, _ *limits) { o.Users, o.Format = users, func() wire.Version { return 7 } })
	const script, refused = "EVAL return(redis.call(ARGV[1],KEYS[1])) 1 {v} hs.erase", " -> -NOPERM User keeper has erase = false, so its scripts cannot write…\n"
	r.dial().play("AUTH keeper secret -> OK\n" + script + refused + "HS.DO {v} RUN 5 " + script + refused + "HS.DO {u} RUN 6 HS.SEND " + script + refused +
		"MULTI -> OK\n" + script + refused + `DISCARD -> OK
		EVAL_RO return(1) 1 {v} -> 1
		SET {v}k 1 -> OK
		AUTH shop secret -> OK
		EVAL return(redis.call('incr',KEYS[1])) 1 {v}k -> 2`)
}

func TestOrdersAndErasuresNeedTheirRecord(t *testing.T) {
	t.Parallel()
	r, path, _ := startAudited(t)
	must(t, os.Symlink("/dev/full", path+".full"))
	must(t, os.Rename(path+".full", path))
	p := r.dial()
	p.play(`AUTH root secret -> OK
		SET {v}k 1 -> OK
		HS.ERASE {v} -> -TRYAGAIN: the audit file cannot be written…
		HS.ADMIN echo a -> -ERR the audit file cannot be written…
		HS.ADMIN STREAM id request -> -ERR the audit file cannot be written…
		HS.ADMIN STATUS -> -ERR no such order
		GET {v}k -> "1"`)
	must(t, os.Remove(path))
	p.play("HS.ERASE {v} -> 1")
}
