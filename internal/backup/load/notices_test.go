package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/push"

	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

// rarerWrites are the other forms of the listed commands, and two that are known to be silent. DUMPED is some key's payload.
var rarerWrites = valkeytest.Forms(`BITFIELD %S OVERFLOW FAIL SET u2 %n%n%n %n; PFDEBUG TODENSE %P; SETBIT %S %n%n%n 0; PFADD %P; SETEX %S 1000 %m
SET %S %m GET; SET %S %m XX PX %t; SET %S %m IFEQ %m; SET %S 1 PXAT 1; GETEX %S PXAT 1; DECR %S; INCRBY %S %n; MSETEX 1 %S %m PX %t; DELEX %S IFEQ %m
EXPIRE %K 1000; EXPIRE %K 100%n GT; EXPIREAT %K 400000000%n; PEXPIREAT %K 400000000000%n; SORT %E ALPHA LIMIT 0 %n STORE %K
RESTORE %K 0 DUMPED REPLACE; RESTORE %K 1 DUMPED REPLACE ABSTTL; RESTORE %K %t DUMPED; HMSET %H %m %n; HEXPIRE %H 100%n FIELDS 1 %m
HEXPIREAT %H 400000000%n FIELDS 1 %m; HPEXPIREAT %H 400000000000%n FIELDS 1 %m; HGETEX %H PX %t FIELDS 1 %m; HGETEX %H PXAT 1 FIELDS 1 %m
HSETEX %H FNX FIELDS 1 %m %n; HSETEX %H FXX KEEPTTL FIELDS 1 %m %n; HSETEX %H PXAT 1 FIELDS 1 %m 1; LPUSHX %L %m; RPOPLPUSH %L %L; BRPOP %L 1
BRPOPLPUSH %L %L 1; BLMPOP 1 1 %L LEFT; BZMPOP 1 1 %Z MIN; BZPOPMIN %Z 1; ZPOPMAX %Z %n; SPOP %E %n; ZREMRANGEBYLEX %Z - +; ZADD %Z XX %n %m
ZADD %Z GT CH %n %m; ZADD %Z INCR inf %m; GEORADIUS %Z 1 1 900 km STORE %Z; GEORADIUSBYMEMBER %Z %m 900 km STORE %Z; XDELEX %X IDS 1 %i
XACKDEL %X %g IDS 1 %i; XADD %X NOMKSTREAM * f %m; XADD %X MINID %i %i f 1; XTRIM %X MINID %i; XTRIM %X MAXLEN ~ 0`)

type notices map[string]bool

func (n notices) HandlePushNotification(_ context.Context, _ push.NotificationHandlerContext, message []any) error {
	keys, _ := message[1].([]any)
	for _, key := range keys {
		n[key.(string)] = true
	}
	return nil
}

// It takes any release of Redis or Valkey as $VALKEY_SERVER, and should pass with one before knownRelease admits that.
func TestListedCommandsAnnounceTheirChanges(t *testing.T) {
	source, ctx := valkeytest.Start(t), t.Context()
	told := notices{}
	listener := redis.NewClient(&redis.Options{Addr: source.Addr, Protocol: 3, PoolSize: 1})
	defer func() { _ = listener.Close() }()
	if err := errors.Join(listener.RegisterPushNotificationHandler("invalidate", told, false), listener.Do(ctx, "CLIENT", "TRACKING", "ON", "BCAST").Err()); err != nil {
		t.Fatal(err)
	}
	forms := slices.Concat(valkeytest.Writes, rarerWrites)
	for _, name := range slices.Concat(announcing, ofGroups) {
		if !slices.ContainsFunc(forms, func(form string) bool { return strings.HasPrefix(form, strings.ToUpper(name)+" ") }) {
			t.Errorf("%s is listed, and is not tried", name)
		}
	}
	random, dumped, silent := rand.New(rand.NewPCG(1, 0)), "", map[string]bool{}
	for range 30_000 {
		words := valkeytest.RandomWrite(random, forms, "key:")
		name, keys := strings.ToLower(words[0].(string)), []string(nil)
		for i, word := range words {
			switch text := word.(string); {
			case strings.HasPrefix(text, "key:"):
				keys = append(keys, text)
			case text == "DUMPED":
				words[i] = dumped
			case i > 0 && random.IntN(12) == 0: // so that it fails, perhaps halfway
				words[i] = []string{"0", "-1", "inf", "nan", "", "9223372036854775807", "0-0"}[random.IntN(7)]
			}
		}
		// A transaction neither blocks, nor lets a key expire.
		clear(told)
		pipe := source.TxPipeline()
		before := dumpAll(ctx, pipe, keys)
		pipe.Do(ctx, words...)
		after := dumpAll(ctx, pipe, keys)
		if _, err := pipe.Exec(ctx); err != nil && !errors.As(err, new(redis.Error)) {
			t.Fatalf("%.60q: %v", words, err)
		} else if err := errors.Join(listener.Ping(ctx).Err(), listener.Ping(ctx).Err()); err != nil {
			t.Fatal(err)
		}
		for i, key := range keys {
			was, is := before[i].entry(), after[i].entry()
			dumped = cmp.Or(after[i].dump.Val(), dumped)
			if told[key] || was.Equal(&is.Value) && max(was.ExpiresAt-is.ExpiresAt, is.ExpiresAt-was.ExpiresAt) < 1000 && (was.ExpiresAt < 0) == (is.ExpiresAt < 0) {
				continue
			}
			isReadAgain := slices.Contains(ofGroups, name) && was.Type == rdb.Stream && (len(was.Stream.Groups) > 0 || name == "xsetid" || words[1] == "CREATE")
			if silent[name] = true; listed(name) && !isReadAgain {
				t.Errorf("%.60q changed %s without a notice", words, key)
			}
		}
	}
	if !silent["xgroup"] && !silent["pfdebug"] {
		t.Errorf("only %v were silent, so the test may be blind", silent)
	}
}

type dumping struct {
	dump *redis.StringCmd
	left *redis.Cmd
}

func dumpAll(ctx context.Context, pipe redis.Pipeliner, keys []string) (all []dumping) {
	for _, key := range keys {
		all = append(all, dumping{pipe.Dump(ctx, key), pipe.Do(ctx, "PTTL", key)})
	}
	return all
}

// entry has the time that is left in place of the expiry.
func (d dumping) entry() (e rdb.Entry) {
	e.ExpiresAt, _ = d.left.Int64()
	e.Value, _ = rdb.ParsePayload([]byte(d.dump.Val()), rdb.AnySize) // or else it has none
	return e
}

func TestNoticesAreTrustedOnlyWhereAllIsKnown(t *testing.T) {
	const valkey = "redis_version:7.2.4\nvalkey_version:9.1.0\nmodule:name=lua,ver=1\n"
	part := func(text string, counts ...string) []*Part {
		p := &Part{info: map[string]string{}, modules: modulesIn(text)}
		for _, count := range counts {
			text += "cmdstat_" + strings.Replace(count, " ", ":calls=", 1) + ",usec=1\n"
		}
		addFields(p.info, text)
		return []*Part{p}
	}
	before := part(valkey, "info 5", "dump 9", "debug 1")
	for _, c := range []struct {
		after []*Part
		want  string
	}{
		{part(valkey, "info 7", "dump 9", "debug 1", "set 3", "client|list 1", "cluster|nodes 1", "bitfield 0"), "<nil>"},
		{part("redis_version:6.2.6\n", "info 7", "dump 9", "debug 1", "cluster 2"), "<nil>"},
		{part(valkey, "info 7", "dump 9", "debug 2"), `"DEBUG"`},
		{part(valkey, "info 7", "dump 9", "debug 1", "cluster|flushslot 1"), `"CLUSTER FLUSHSLOT"`},
		{part(valkey, "info 7", "dump 9", "debug 1", "invented 1"), `"INVENTED"`},
		{part(valkey, "info 70", "dump 8", "debug 1"), "reset"},
		{part(valkey, "info 5", "dump 9", "debug 1"), "missing"},
		{part(valkey), "missing"},
		{part("module:name=gears,ver=1\n"+valkey, "info 7", "dump 9", "debug 1"), `"gears"`},
		{part("redis_version:6.0.5\n", "info 7", "dump 9", "debug 1"), `"Redis 6.0.5"`},
		{part("redis_version:7.2.4\nvalkey_version:10.0.0\n", "info 7", "dump 9", "debug 1"), `"Valkey 10.0.0"`},
	} {
		if got := fmt.Sprint(Unannounced(before, c.after)); !strings.Contains(got, c.want) {
			t.Errorf("%v gives %s, want %s", c.after[0].info, got, c.want)
		}
	}
}
