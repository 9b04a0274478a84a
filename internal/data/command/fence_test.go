package command

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// step runs a program, and stores its fence as a sequencer does.
func (h *home) step(p *Program) (reply string, report engine.Report) {
	reply, report = string(h.write(p)), h.runner.Report
	header := store.Write{Slot: h.slot, Space: store.Headers, Key: h.env.Partition, Value: (&partition.Header{Fence: report.Fence}).Encode()}
	if err := h.shard.Apply(store.AppendPut(nil, header)); err != nil {
		h.Fatal(err)
	}
	return reply, report
}

func TestAFenceAdmitsOnlyItsRestoreAndAnErasure(t *testing.T) {
	h := newHome(t)
	expect := func(text, want string, fenced bool) {
		t.Helper()
		if reply, report := h.step(program(Atomic, text)); !strings.HasPrefix(reply, want) || (report.Fence != 0) != fenced {
			t.Fatalf("%s gives %q, and leaves the fence %x", text, reply, report.Fence)
		}
	}
	h.check("set {p}a 1", "+OK")
	expect("hs.load {p} 3 0 fence {p}*; hs.load {p} 3 0 vacant {p}*", "-"+engine.ExistsCode, false)
	expect("hs.load {p} 3 0 fence {p}*", "*1", true)
	for _, p := range []*Program{program(Single, "get {p}a"), program(Multi, "del {p}a"), program(Versions, "{p}a"), program(Atomic, "get {p}a; hs.erase {p}"), parcel(event.Deliver, 0, nil)} {
		if reply, report := h.step(p); reply != "" || !report.Fenced {
			t.Errorf("behind a fence, %q gives %q", p.Commands, reply)
		} else if _, report := h.read(p); !report.Overdue {
			t.Errorf("behind a fence, %q is not left to the home", p.Commands)
		}
	}
	source := newHome(t)
	for i := range 30 {
		source.words("HSET", "{p}hash", fmt.Sprint(i), strings.Repeat("orphan", 500))
	}
	h.words("HS.LOAD", "{p}", "3", "0", restores.LoadPut, source.loadable()[0])
	expect("hs.load {p} 0 0 expect -", "-"+restores.LoadFencedCode, true)
	expect("hs.load {p} 5 0 fence {p}a", "-"+restores.LoadFencedCode, true)
	if expect("hs.load {p} 5 0 fence *", "*1", true); bytes.Contains(h.contents(), []byte("orphan")) {
		t.Error("the members that an unfinished restore had stored outlast the next")
	}
	expect("hs.load {p} 3 0 expect -; hs.load {p} 3 0 unfence -", "-"+restores.LoadFencedCode, true)
	expect("hs.erase {p}", "*1", false)
}

func TestOnlyAFenceWithTheSameLabelIsInherited(t *testing.T) {
	for _, label := range []string{"", "added"} {
		h := newHome(t)
		step := func(nonce, step, data string) string {
			reply, _ := h.step(&Program{Commands: [][][]byte{bytes.Split([]byte("hs.load,{p},"+nonce+",0,"+step+","+data), []byte(","))}})
			return reply
		}
		refused := func(reply string) bool { return strings.HasPrefix(reply, "-"+restores.LoadFencedCode) }
		if !refused(step("3", restores.LoadInherit, label)) || refused(step("3", restores.LoadFence, label)) || !refused(step("5", restores.LoadInherit, "other")) {
			t.Errorf("with the label %q, a missing fence or another one is inherited", label)
		}
		if refused(step("5", restores.LoadInherit, label)) || refused(step("7", restores.LoadInherit, label)) || !refused(step("5", restores.LoadExpect, "")) {
			t.Errorf("with the label %q, the fence does not pass from one killed run to the next", label)
		}
		if step("9", restores.LoadFence, "*"); !refused(step("11", restores.LoadInherit, label)) {
			t.Errorf("with the label %q, the fence of a replacement is inherited", label)
		}
	}
}

func TestAStepThatClearsIsBoundedInBytes(t *testing.T) {
	h := newHome(t)
	for i := range 400 {
		h.words("SET", fmt.Sprintf("{p}%030000d", i), "1", "EX", "100")
	}
	h.expect(program(Atomic, "hs.load {p} 0 0 expect -; hs.load {p} 0 0 clear *"), "-ERR "+restores.LoadTooLarge+"…")
	for _, left := range []string{":1", ":1", ":0"} {
		if reply := h.load("{p}", "0", "0", restores.LoadClear, "*"); reply != left+"\r\n" {
			t.Errorf("a step gives %q, not %s", reply, left)
		}
	}
	if n := h.stored(store.Records); n != 0 {
		t.Errorf("%d keys are left", n)
	}
}

func TestALateStepLeavesItsOnceIDForTheRetry(t *testing.T) {
	h := newHome(t)
	h.env.Fenced = true
	for _, deadline := range []int64{h.env.NowMillis - 1, h.env.NowMillis + 20_000} {
		p := program(Atomic, fmt.Sprint("hs.load {p} 3 0 fence * ", deadline))
		p.Once = []byte("restore 3")
		if reply, report := h.step(p); (report.Fence != 0) != (deadline > h.env.NowMillis) {
			t.Errorf("with %d ms left, the step gives %q", deadline-h.env.NowMillis, reply)
		}
	}
}

func TestAScanPassesOverNoFencedPartition(t *testing.T) {
	h := newHome(t)
	expect := func(text string, refused bool) {
		t.Helper()
		reply, err := h.runner.Survey(program(Single, text), h.shard, allSlots, h.env.NowMillis, never, nil)
		if err != nil || bytes.HasPrefix(reply, []byte("-TRYAGAIN")) != refused {
			t.Errorf("%s gives %q, %v", text, reply, err)
		}
	}
	all := fmt.Sprint("scan ", SurveyCursor(h.slot))
	h.check("set {p}a 1", "+OK")
	h.step(program(Atomic, "hs.load {p} 3 0 fence *; hs.load {p} 3 0 clear *"))
	expect(all, true)
	expect("scan 0 match {p}*", true)
	expect("scan 0 match {q}*", false)
	h.step(program(Atomic, "hs.load {p} 3 0 unfence -"))
	expect(all, false)
}

func TestATakeoverDropsNoMembersOfAKeyThatStays(t *testing.T) {
	h, source := newHome(t), newHome(t)
	for i := range 30 {
		source.words("HSET", "{p}hash", fmt.Sprint(i), strings.Repeat("kettle", 500))
	}
	for _, piece := range append(source.loadable(), source.loadable()[0]) { // as a second run does, and is stopped
		h.load("{p}", "3", "0", restores.LoadPut, piece)
	}
	h.step(program(Atomic, "hs.load {p} 5 0 fence {p}other"))
	h.step(program(Atomic, "hs.load {p} 7 0 fence {p}other; hs.load {p} 7 0 unfence -"))
	if got := h.words("HGETALL", "{p}hash"); got != source.words("HGETALL", "{p}hash") || !bytes.Contains(h.contents(), []byte("kettle")) {
		t.Errorf("the hash has lost members, and reads %.80q", got)
	}
}

func TestAWholeRestoreWritesOnlyBehindTheClustersFence(t *testing.T) {
	h := newHome(t)
	h.check("set {p}a 1", "+OK")
	h.check(fmt.Sprint("hs.load {p} 3 0 clear * ", h.env.NowMillis+20_000), "-"+restores.LoadLiftedCode+"…")
	h.check("exists {p}a", ":1")
}
