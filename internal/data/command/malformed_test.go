package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// HS.LOAD cannot check a collection whole, as its pieces come one by one. Here one byte of each is wrong.
func TestNoLoadedRecordEndsTheProcess(t *testing.T) {
	uses := map[string]string{
		"hset":  "hgetall K; hget K m1; hset K a b; hdel K m2; hrandfield K 3; hrandfield K -3; hscan K 0; hincrby K m3 1",
		"sadd":  "smembers K; spop K 2; srandmember K; sadd K a; srem K m1; sscan K 0; sunionstore {p}o K K",
		"rpush": "lrange K 0 -1; lindex K 5; lset K 2 x; linsert K before m3 y; lpop K 3; rpop K; lrem K 0 m4; lpush K a; rpush K b; ltrim K 1 -2",
		"zadd":  "zrange K 0 -1 withscores; zscore K m1; zrank K m2; zadd K 3 a; zpopmin K; zrem K m3; zcount K 1 9; zrandmember K 2; zremrangebyrank K 1 3",
		"xadd":  "xrange K - +; xinfo stream K full; xreadgroup group g c streams K >; xreadgroup group g c streams K 0; xpending K g; xautoclaim K g d 0 0; xadd K * a b; xdel K 2-1; xtrim K maxlen 2; xgroup destroy K g",
		"set":   "get K; getrange K 5 9000; setrange K 7000 x; append K y; strlen K",
	}
	for kind, use := range uses {
		for _, size := range []int{6, 400} {
			source := newHome(t)
			switch kind {
			case "xadd":
				for i := range size {
					source.do(fmt.Sprint("xadd {p}k ", i+1, "-1 f v"))
				}
				source.write(program(Multi, "xgroup create {p}k g 0; xreadgroup group g c count 4 streams {p}k >"))
			case "set":
				source.write(program(Multi, "set {p}k "+strings.Repeat("x", 100*size)+"; append {p}k y"))
			default:
				source.fill(kind, "{p}k", size)
			}
			writes := restores.Loadable(source.contents(), nil, 0).Writes
			for seed := range uint64(250) {
				random, h := rand.New(rand.NewPCG(seed, 0)), newHome(t)
				var effects []byte
				spoilt := min(random.IntN(2*len(writes)), len(writes)-1)
				for i, w := range writes {
					if i == spoilt && len(w.Value) > 0 {
						w.Value = bytes.Clone(w.Value)
						w.Value[random.IntN(min(len(w.Value), 20<<random.IntN(6)))] = byte(random.IntN(256) >> random.IntN(8))
					}
					effects = store.AppendPut(effects, w)
				}
				h.load("p", "1", "0", restores.LoadPut, effects)
				for text := range strings.SplitSeq(strings.ReplaceAll("dump K; copy K {p}c; memory usage K;"+use+"; rename K {p}r; del {p}r", "K", "{p}k"), ";") {
					reply := h.write(program(Single, text))
					if _, size, _ := resp.ParseReply(reply); size != len(reply) {
						t.Errorf("with seed %d, %s gave %d bytes that are not one reply: %.40q", seed, text, len(reply), reply)
					}
				}
				h.check("incr {p}other", ":1")
			}
		}
	}
}
