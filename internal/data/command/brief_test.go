package command

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

// expensive reports whether a program gives up in a brief run, whose writes it discards.
func (h *home) expensive(p *Program) bool {
	env := h.env
	env.Brevity = engine.Brief
	h.pending.Begin(&h.tx, h.slot)
	_, report := h.runner.Run(p, &h.tx, env, nil)
	if err := h.tx.End(); err != nil {
		h.Fatal(err)
	}
	return report.Expensive
}

func TestBriefRunGivesUpOnAllThatIsExpensive(t *testing.T) {
	h := newHome(t)
	for command, key := range map[string]string{"sadd": "s", "hset": "h", "zadd": "z", "rpush": "l"} {
		h.fill(command, key, 20_000)
	}
	h.do("set big " + strings.Repeat("v", engine.BriefBytes))
	h.do("set half " + strings.Repeat("v", engine.BriefBytes/2))
	h.do("hset wide f " + strings.Repeat("v", engine.BriefBytes))
	h.write(withID("recalled", "get big"))

	for _, text := range []string{
		"get big", "append big x", "mget half half half", "copy half a; copy half b; copy half c", "setrange new 8000000 x; get new",
		"hgetall h", "hrandfield h -1000", "hget wide f", "hscan h 0 count 1000",
		"smembers s", "sintercard 2 s s", "sunionstore d s", "spop s 500", "copy s d",
		"zrange z 0 -1", "zintercard 2 z z", "zremrangebyrank z 0 -2", "zrangestore d z 0 -1",
		"lrange l 0 -1", "lpos l absent", "lrem l 0 absent", "linsert l before absent v",
		"exists" + strings.Repeat(" k", 1000), "ping" + strings.Repeat("; ping", 10_000),
	} {
		if !h.expensive(program(Multi, text)) {
			t.Errorf("%.40s is brief", text)
		}
	}
	if !h.expensive(withID("recalled", "get big")) {
		t.Error("recalling a large outcome is brief")
	}
	for _, text := range []string{
		"get half", "incr n; hset h f v; sadd s m; zadd z 1 m; rpush l v", "lrange l 0 99", "zrange z 0 99 withscores", "del s h z l",
	} {
		if h.expensive(withID("id", text)) {
			t.Errorf("%s is expensive", text)
		}
	}
}

func TestALateRunGivesUp(t *testing.T) {
	h := newHome(t)
	h.fill("zadd", "z", 20_000)
	for _, text := range []string{"zintercard 2 z z", "zrange z 0 -1", "zrangestore d z 0 -1"} {
		for _, late := range []bool{false, true} {
			env := h.env
			env.Late = func() bool { return late }
			h.pending.Begin(&h.tx, h.slot)
			_, report := h.runner.Run(program(Multi, text), &h.tx, env, nil)
			if err := h.tx.End(); err != nil || report.Expensive != late || late && engine.MaxHomeSteps-h.runner.StepsLeft > 4*engine.StepsPerReading {
				t.Errorf("%s, late %v: %+v with %d steps left, %v", text, late, report, h.runner.StepsLeft, err)
			}
		}
	}
}
