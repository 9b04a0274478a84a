package differential

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var timings = flag.Bool("timings", false, "print what each command on scripts and streams costs, beside Valkey")

// A timing repeats a command, after another that is not timed. In both, # is the round from 1.
type timing struct {
	name, before, command string
	rounds                int
}

// TestTimings compares the time in the command's own code, with no network or log on either side.
func TestTimings(t *testing.T) {
	if !*timings {
		t.Skip("-timings is not given")
	}
	for _, size := range []int{10, 100_000} {
		homestead, valkey := newRunner(t, false, false), connect(t, "unix", startValkey(t), false)
		homestead.shard.SetWarm(true)
		value, middle, batch := strings.Repeat("v", 100), strconv.Itoa(size/2), min(size, 1000)
		for _, c := range []timing{
			{"", "xgroup create q g 0 mkstream", "xadd s #-1 f " + value, size},
			{"", "", "rpush l " + value, size},
			{"", "", "zadd z # m#", size},
			{"", "", "xadd q #-1 f " + value, size},
			{"XLEN", "", "xlen s", 2000},
			{"XRANGE COUNT 10", "", "xrange s " + middle + " + count 10", 2000},
			{"XREVRANGE COUNT 1000", "", "xrevrange s + - count 1000", 200},
			{"XREAD COUNT 10", "", "xread count 10 streams s " + middle, 2000},
			{"XINFO STREAM", "", "xinfo stream s", 2000},
			{"XADD MAXLEN ~", "", "xadd s maxlen ~ " + strconv.Itoa(size) + " 1000000-# f " + value, 2000},
			{"XTRIM", "xadd s 2000000-# f v", "xtrim s maxlen " + strconv.Itoa(size), 2000},
			{"XDEL", "xadd s 3000000-# f v", "xdel s 3000000-#", 2000},
			{"XSETID", "", "xsetid s 4000000-#", 2000},
			{"XREADGROUP", "", "xreadgroup group g a count 1 streams q >", min(size, 2000)},
			{"XPENDING", "", "xpending q g - + 10", 2000},
			{"XCLAIM", "", "xclaim q g c# 0 #-1", batch},
			{"XAUTOCLAIM COUNT 10", "", "xautoclaim q g c# 0 # count 10", batch},
			{"XACK", "", "xack q g #-1", min(size, 2000)},
			{"XREADGROUP COUNT 100", "", "xreadgroup group g a count 100 streams q >", 200},
			{"XGROUP CREATE", "", "xgroup create q g# $", 200},
			{"BLPOP", "rpush l " + value, "blpop l 0", 2000},
			{"BLMOVE", "", "blmove l l left right 0", 2000},
			{"BZPOPMIN", "zadd z # n#", "bzpopmin z 0", 2000},
			{"EVAL, a lock's release", "set k t", "eval if·redis.call('get',KEYS[1])==ARGV[1]·then·return·redis.call('del',KEYS[1])·end 1 k t", 2000},
			{"EVAL, a loop", "", fmt.Sprintf("eval local·n=0·for·i=1,%d·do·n=n+i%%7·end·return·n 1 k", size), 20},
			{"EVAL, commands", "", fmt.Sprintf("eval for·i=1,%d·do·redis.call('incr',KEYS[1])·end 1 n", batch), 20},
			{"EVAL, LRANGE", "", fmt.Sprintf("eval return·redis.call('lrange',KEYS[1],0,%d) 1 l", size/10), 20},
			{"EVAL, cjson", "", fmt.Sprintf("eval local·t={}·for·i=1,%d·do·t[i]={id=i}·end·return·table.getn(cjson.decode(cjson.encode(t))) 1 k", max(size/10, 10)), 20},
			{"EVAL, cmsgpack", "", fmt.Sprintf("eval local·t={}·for·i=1,%d·do·t[i]=i·end·return·table.getn(cmsgpack.unpack(cmsgpack.pack(t))) 1 k", size), 20},
		} {
			if ours, theirs := c.measure(t, homestead, valkey); c.name != "" {
				t.Logf("size %6d  %-24s %9.1f µs, Valkey %9.1f", size, c.name, ours, theirs)
			}
		}
	}
}

func (c timing) measure(t *testing.T, homestead *runner, valkey *connection) (ours, theirs float64) {
	fill := func(text string, round int) []request {
		words := strings.Fields(strings.ReplaceAll(text, "#", strconv.Itoa(round)))
		for i := range words {
			words[i] = strings.ReplaceAll(words[i], "·", " ")
		}
		return slices.DeleteFunc([]request{{words}}, func(request) bool { return text == "" })
	}
	valkey.do("config", "resetstat")
	var total time.Duration
	for round := 1; round <= c.rounds; round++ {
		before, command := fill(c.before, round), fill(c.command, round)
		valkey.send(slices.Concat(before, command))
		homestead.send(before)
		if reply := homestead.send(command)[0]; reply.IsError() {
			t.Fatal(c.command, reply)
		}
		total += homestead.took
	}
	name, _, _ := strings.Cut(c.command, " ")
	stats := regexp.MustCompile(`cmdstat_` + name + `[:|].*usec_per_call=([0-9.]+)`).FindSubmatch(valkey.do("info", "commandstats").Bytes)
	theirs, _ = strconv.ParseFloat(string(stats[1]), 64)
	return float64(total.Nanoseconds()) / 1000 / float64(c.rounds), theirs
}
