package outbound

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
)

// A peer is a socket that takes only as much as it has room for, and the task that writes to it.
type peer struct {
	got, unsent []byte
	room, woken int
}

func (p *peer) Send(b []byte) int {
	p.unsent = append(p.unsent, b...)
	n := min(p.room, len(p.unsent))
	p.got, p.unsent, p.room = append(p.got, p.unsent[:n]...), p.unsent[n:], p.room-n
	return len(p.unsent)
}

func (p *peer) Flush() int                 { return p.Send(nil) }
func (p *peer) Wake()                      { p.woken++ }
func (p *peer) Overdue(time.Duration) bool { return false }

type slow struct {
	Place[slow]
	reply []byte
	ready bool
}

func newWriter() (*Writer[slow], *peer) {
	p := new(peer)
	return &Writer[slow]{Socket: p, Task: p, Budget: budget.For(1 << 40)}, p
}

func flush(w *Writer[slow], out []byte, withhold bool) []byte {
	out = w.InTurn(w.TakePushes(out))
	for s := w.First(); s != nil && s.ready; s = w.First() {
		w.Pop()
		out = append(append(out, s.reply...), s.Trailer()...)
	}
	out = w.Send(out, withhold, 0)
	w.Pump(0)
	return out
}

func TestRepliesKeepTheirOrderAndPushesComeBetweenThem(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, p := newWriter()
		var out, want, pushed []byte
		var slows []*slow
		for i := range 300 {
			size := random.IntN(20)
			if random.IntN(100) == 0 {
				size = random.IntN(2 * ReusedBytes)
			}
			text := fmt.Appendf(nil, "+%d%s\r\n", i, strings.Repeat("x", size))
			switch random.IntN(6) {
			case 0:
				out, want = append(out, text...), append(want, text...)
			case 1:
				s := &slow{reply: text}
				s.Owner, slows, want = s, append(slows, s), append(want, text...)
				out = w.Reserve(out, &s.Place, 100)
			case 2:
				if pushed = append(pushed, text...); !w.Push(text, 1<<30) {
					t.Fatalf("seed %d: a push was dropped", seed)
				}
			case 3:
				if len(slows) > 0 {
					slows[random.IntN(len(slows))].ready = true
				}
			case 4:
				p.room += random.IntN(1 << random.IntN(20))
				w.Release(random.IntN(withheldBytes+1), 0)
			default:
				out, want, pushed = flush(w, out, random.IntN(4) == 0), append(want, pushed...), nil
			}
		}
		for _, s := range slows {
			s.ready = true
		}
		p.room = 1 << 30
		flush(w, out, false)
		if w.Release(0, 0); !bytes.Equal(p.got, append(want, pushed...)) {
			t.Fatalf("seed %d: the client got other bytes than were sent", seed)
		}
		if left := w.Places() + w.PlacedBytes() + w.Waiting() + int(w.Held()+w.Budget.Used()); left != 0 {
			t.Fatalf("seed %d: %d is still counted", seed, left)
		}
	}
}

func TestTheLimitOnPushesCountsWhereverTheyWait(t *testing.T) {
	const limit = 100
	message := []byte("+1234567\r\n")
	for name, wait := range map[string]func(*Writer[slow]){
		"for the task":   func(*Writer[slow]) {},
		"for the socket": func(w *Writer[slow]) { flush(w, nil, false) },
		"behind a place": func(w *Writer[slow]) {
			s := new(slow)
			s.Owner = s
			flush(w, w.Reserve(nil, &s.Place, 0), false)
		},
	} {
		w, p := newWriter()
		for p.woken <= limit && w.Push(message, limit) {
			wait(w)
		}
		if p.woken != limit/len(message) {
			t.Errorf("%d pushes could wait %s", p.woken, name)
		}
	}
}

func TestNoErrorTakesThePlaceOfAPush(t *testing.T) {
	w, _ := newWriter()
	large := fmt.Appendf(nil, "+%s\r\n", strings.Repeat("x", joinedBytes))
	for range 4 {
		w.Push(large, 1<<30)
		flush(w, nil, false)
	}
	if before := w.Waiting(); w.Prune([]byte("-dropped\r\n")) || w.Waiting() != before {
		t.Error("pushes were pruned")
	}
}
