package server

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/data/command"
)

func TestAScriptWithoutKeysJoinsItsTransaction(t *testing.T) {
	t.Parallel()
	startRig(t, nil).dial().play(`
		MULTI -> OK
		EVAL_RO return(7) 0 -> QUEUED
		INCR {ann} -> QUEUED
		EXEC -> [7 1]
		MULTI -> OK
		EVAL return(7) 0 -> QUEUED
		EVAL return(redis.call('incr','{ann}')) 0 -> QUEUED
		EXEC -> [7 2]
		MULTI -> OK
		EVAL return(7) 0 -> QUEUED
		EVAL return(8) 0 -> QUEUED
		EXEC -> [7 8]
		MULTI -> OK
		GET {ann} -> QUEUED
		GET {bob} -> QUEUED
		EVAL_RO return(7) 0 -> QUEUED
		EXEC -> -CROSSSLOT…`)
}

func TestAScriptWithoutKeysMayBeginWithASend(t *testing.T) {
	t.Parallel()
	startRig(t, nil).dial().play(`
		EVAL redis.call('hs.send','incr','{bob}')return(redis.call('decr','{ann}')) 0 -> -1
		GET {ann} -> "-1"`)
}

// Each command goes every way that one can, with no key, one user's keys and several users' keys.
func TestNoRequestEndsTheProcess(t *testing.T) {
	t.Parallel()
	const relay = "return(redis.pcall(unpack(ARGV)))"
	r, random := startRig(t, nil), rand.New(rand.NewPCG(1, 2))
	plain := strings.Fields("0 0 1 1 2 -1 left min streams group return(1)")
	pools := [][]string{plain, append([]string{"{a}1", "{a}2", "{a}3"}, plain...), append([]string{"{a}1", "{b}1", "c", "{}"}, plain...)}
	counted := func(request string) string { return strconv.Itoa(len(strings.Fields(request))) + " " + request }
	for _, spec := range command.All() {
		if spec.Name == "quit" || spec.Name == "hs.feed" {
			continue
		}
		p := r.dial()
		for i := range 4 * len(pools) {
			request, pool, words := spec.Name, pools[i%len(pools)], spec.Arity
			if words < 0 {
				words = i/len(pools) - words
			}
			if spec.Flags&command.Scripted != 0 {
				request, words = request+" return(1) "+strconv.Itoa(words-3), words-2
			}
			for range words - 1 {
				request += " " + pool[random.IntN(len(pool))]
			}
			for way, request := range []string{
				request, "HS.SEND " + request, "EVAL " + relay + " 0 " + request, "EVAL " + relay + " 1 {a} " + request, "EVAL " + relay + " 0 HS.SEND " + request,
			} {
				requests := []string{
					"MULTI", request, "EXEC", "MULTI", request, "GET {a}", "EXEC", "MULTI", "GET {a}", "GET {b}", request, "EXEC",
					"MULTI", request, "MGET {a} {b}", "EXEC", "WATCH {b}", "MULTI", request, "EXEC", "HS.DO {a} RUN " + counted(request),
				}
				if way > 0 || spec.Flags&command.Blocks == 0 {
					requests = append(requests, request, "RESET")
				}
				must(t, p.SetDeadline(time.Now().Add(testTimeout)))
				p.send(requests...)
				for range requests {
					p.receive()
				}
			}
		}
	}
}
