package command

import (
	"fmt"
	"testing"
)

func TestAStepOfScanHasFewOverdueKeysToAskAbout(t *testing.T) {
	const keys = 2000
	h := newHome(t)
	for i := range keys {
		h.doAtKey(fmt.Sprintf("set {crowded}%d v px 1", i))
		h.doAtKey(fmt.Sprintf("set lone%d v px 1", i))
	}
	overdue := 0
	for cursor := ""; cursor != "0"; {
		reply, err := h.runner.Survey(program(Single, "scan "+max(cursor, "0")+" count 10000"), h.shard, allSlots, h.env.NowMillis+2, never, nil)
		if err != nil {
			t.Fatal(err)
		}
		step := h.parse(reply)
		elements := step.Len
		cursor = string(step.Next().Bytes)
		if step.Next(); elements > 2 {
			n := len(texts(step.Next()))
			if overdue += n; n > 150 {
				t.Errorf("a step has %d overdue keys", n)
			}
		}
	}
	if overdue != 2*keys {
		t.Errorf("%d keys were overdue, want %d", overdue, 2*keys)
	}
}
