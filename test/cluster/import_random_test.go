package cluster

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/valkeytest"
)

var importSeeds = flag.Int("import-seeds", 6, "how many seeds TestAnImportFollowsRandomCommands runs")

func randomWrite(random *rand.Rand, prefix string) []any {
	if random.IntN(1500) == 0 {
		return [][]any{{"SWAPDB", 0, 1}, {"FLUSHDB"}}[random.IntN(2)]
	}
	return valkeytest.RandomWrite(random, valkeytest.Writes, prefix)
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
					if seed >= 4 && words[0] == "BITFIELD" { // after which the cut-over compares every key
						continue
					}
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
			if seed >= 4 {
				run.neverSaid("without a notice")
			}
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
