package cluster

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

var importSeeds = flag.Int("import-seeds", 4, "how many seeds TestAnImportFollowsRandomCommands runs")

// writes has every kind that Valkey can make. A capital after % stands for a key, most likely of that type, and K for any.
// %n is a small number, %m a member, %g a group, %i an entry's ID, and %t a time to live in milliseconds.
var writes = strings.Split(`SET %S %m; SET %S %n PX %t; SET %S %m KEEPTTL; SETNX %S %n; PSETEX %S %t %m; MSET %S %m %S %n; MSETNX %S %m
GETSET %S %m; GETDEL %S; GETEX %S PX %t; GETEX %S PERSIST; APPEND %S %m; SETRANGE %S %n %m; INCR %S; DECRBY %S %n; INCRBYFLOAT %S 0.5; DELIFEQ %S %m
SETBIT %S %n 1; BITFIELD %S INCRBY u8 %n 3; BITOP XOR %S %S %S; PFADD %P %m; PFCOUNT %P; PFMERGE %P %P
DEL %K; UNLINK %K; PEXPIRE %K %t; PERSIST %K; RENAME %K %K; RENAMENX %K %K; COPY %K %K REPLACE; COPY %K %K DB 1; MOVE %K 1; SORT %L ALPHA STORE %L
HSET %H %m %n; HSET %H %m %m %m %n; HSETNX %H %m %n; HDEL %H %m; HINCRBY %H %m %n; HINCRBYFLOAT %H %m 1.5; HGETDEL %H FIELDS 1 %m
HPEXPIRE %H 1 FIELDS 1 %m; HSETEX %H PX %t FIELDS 1 %m %n; HGETEX %H PERSIST FIELDS 1 %m; HPERSIST %H FIELDS 2 %m %m
LPUSH %L %m %m; RPUSH %L %m %n; RPUSHX %L %m; LPOP %L; RPOP %L 2; LSET %L 0 %m; LINSERT %L BEFORE %m %n; LREM %L 1 %m; LTRIM %L 0 %n
LMOVE %L %L LEFT RIGHT; LMPOP 2 %L %L LEFT; BLPOP %L 0.001; BLMOVE %L %L RIGHT LEFT 0.001
SADD %E %m %n; SADD %E %n; SREM %E %m; SPOP %E; SMOVE %E %E %m; SUNIONSTORE %E %E %E; SINTERSTORE %E %E %E; SDIFFSTORE %E %E %E
ZADD %Z %n %m -inf %m; ZADD %Z -0 %m; ZINCRBY %Z 0.1 %m; ZREM %Z %m; ZPOPMIN %Z; ZMPOP 1 %Z MAX; BZPOPMAX %Z 0.001; ZREMRANGEBYSCORE %Z 0 %n
ZREMRANGEBYRANK %Z 0 0; ZUNIONSTORE %Z 2 %Z %E; ZINTERSTORE %Z 2 %Z %Z; ZDIFFSTORE %Z 2 %Z %Z; ZRANGESTORE %Z %Z 0 %n
GEOADD %Z %n %n %m; GEOSEARCHSTORE %Z %Z FROMLONLAT 1 1 BYRADIUS 900 km
XADD %X %i %m %n; XADD %X %i f %m; XADD %X MAXLEN %n %i f %m; XDEL %X %i; XTRIM %X MAXLEN %n; XSETID %X %i; XGROUP CREATE %X %g 0 MKSTREAM
XGROUP CREATE %X %g $; XGROUP SETID %X %g %i; XGROUP SETID %X %g 0 ENTRIESREAD 0; XGROUP DESTROY %X %g; XGROUP CREATECONSUMER %X %g %m
XGROUP DELCONSUMER %X %g %m; XREADGROUP GROUP %g %m COUNT 2 STREAMS %X >; XREADGROUP GROUP %g %m NOACK COUNT 1 STREAMS %X >
XREADGROUP GROUP %g %m STREAMS %X 0; XACK %X %g %i %i %i; XCLAIM %X %g %m 0 %i %i FORCE; XAUTOCLAIM %X %g %m 0 0 COUNT 1`, "\n")

var placeholder = regexp.MustCompile(`%.`)

func randomWrite(random *rand.Rand, prefix string) (words []any) {
	if random.IntN(1500) == 0 {
		return [][]any{{"SWAPDB", 0, 1}, {"FLUSHDB"}}[random.IntN(2)]
	}
	all := strings.Split(strings.Join(writes, "; "), "; ")
	for word := range strings.FieldsSeq(all[random.IntN(len(all))]) {
		words = append(words, placeholder.ReplaceAllStringFunc(word, func(kind string) string {
			switch kind = kind[1:]; kind {
			case "n":
				return fmt.Sprint(random.IntN(10))
			case "m":
				return []string{"", "a", "b", "7", "\xff\x00", strings.Repeat("long", 50)}[random.IntN(6)]
			case "g":
				return fmt.Sprint("g", random.IntN(2))
			case "i":
				return fmt.Sprint(1+random.IntN(12), "-0")
			case "t": // so that no key expires just as the test compares
				return fmt.Sprint([]int{1, 20, 3_600_000, 7_200_000}[random.IntN(4)])
			case "K":
				kind = string("SPHLEZX"[random.IntN(7)])
			}
			return fmt.Sprint(prefix, kind, random.IntN(12))
		}))
	}
	return words
}

// keysAndValues describes a server's keys by plain commands, and by no code of the import's.
func (w world) keysAndValues(client *redis.Client, prefix string) map[string]string {
	do := func(words ...any) (reply any) {
		w.eventually(fmt.Sprintf("%q", words), func() (err error) {
			reply, err = client.Do(w.Context(), words...).Result()
			return err
		})
		return reply
	}
	sorted := func(reply any, width int) (members []string) {
		for member := range slices.Chunk(reply.([]any), width) {
			members = append(members, fmt.Sprintf("%q", member))
		}
		slices.Sort(members)
		return members
	}
	all := map[string]string{}
	for cursor := any(0); cursor != "0"; {
		step := do("SCAN", cursor, "MATCH", prefix+"*", "COUNT", 1000).([]any)
		cursor = step[0]
		for _, key := range step[1].([]any) {
			var value any
			kind := do("TYPE", key)
			switch kind {
			case "string":
				value = do("GET", key)
			case "list":
				value = do("LRANGE", key, 0, -1)
			case "set":
				value = sorted(do("SMEMBERS", key), 1)
			case "hash":
				fields := do("HKEYS", key).([]any)
				if len(fields) == 0 { // as Valkey's COPY can make
					continue
				}
				slices.SortFunc(fields, func(a, b any) int { return strings.Compare(a.(string), b.(string)) })
				value = fmt.Sprint(sorted(do("HGETALL", key), 2), do(append([]any{"HPEXPIRETIME", key, "FIELDS", len(fields)}, fields...)...))
			case "zset":
				words := do("ZRANGE", key, 0, -1, "WITHSCORES").([]any)
				for i := 1; i < len(words); i += 2 {
					var score float64
					_, err := fmt.Sscan(words[i].(string), &score)
					w.must(err)
					words[i] = fmt.Sprint(score + 0) // without the sign of a zero
				}
				value = words
			default:
				value = withoutIncidentals(do("XINFO", "STREAM", key, "FULL", "COUNT", 0))
			}
			all[key.(string)] = fmt.Sprintf("%s until %d: %q", kind, do("PEXPIRETIME", key), value)
		}
	}
	return all
}

// withoutIncidentals drops the fields of XINFO that are derived, or that a mere read changes.
func withoutIncidentals(reply any) any {
	parts, isArray := reply.([]any)
	if !isArray {
		return fmt.Sprint(reply)
	}
	kept := []any{}
	for i := 0; i < len(parts); i++ {
		if name, _ := parts[i].(string); slices.Contains([]string{"radix-tree-keys", "radix-tree-nodes", "recorded-first-entry-id", "lag", "seen-time", "active-time"}, name) {
			i++
		} else {
			kept = append(kept, withoutIncidentals(parts[i]))
		}
	}
	return kept
}

func TestAnImportFollowsRandomCommands(t *testing.T) {
	w := startForImports(t)
	for seed := range uint64(*importSeeds) {
		w.runMove(fmt.Sprint("seed ", seed), func(m *move) {
			random, prefix := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed", seed, ":")
			write := func(n int) {
				for range n {
					words := randomWrite(random, prefix)
					if err := m.source.Do(m.Context(), words...).Err(); !errors.As(err, new(redis.Error)) {
						m.must(err)
					}
				}
			}
			run := m.follow("--db", "0")
			if write(1500); seed%2 == 1 {
				run.kill()
				write(200)
				run = m.follow("--db", "0")
			}
			for range 300 {
				write(5)
				time.Sleep(time.Millisecond) // so that copies come between the writes
			}
			time.Sleep(50 * time.Millisecond) // for the short times to live
			run.cutOver().expect(true, "has every change", equals)
			got, want := m.keysAndValues(m.at(usWest), prefix), m.keysAndValues(m.source.Client, prefix)
			if len(want) == 0 {
				m.Fatal("the source has no key")
			}
			for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
				if got[key] != want[key] {
					m.Fatalf("%s is\n%s, and in the source\n%s", key, got[key], want[key])
				}
			}
		}, "--hz", "200")
	}
}
