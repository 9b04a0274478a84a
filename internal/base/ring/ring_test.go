package ring

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueAgreesWithASlice(t *testing.T) {
	for _, first := range []uint64{0, 12345, math.MaxUint64 - 20} {
		q, random := From[int](first), rand.New(rand.NewPCG(first, 1))
		var want []int
		for step := range 3000 {
			switch choice := random.IntN(11); {
			case choice < 5:
				if number := q.Push(step); number != first+uint64(len(want)) {
					t.Fatalf("an element got number %d, behind %d from %d", number, len(want), first)
				}
				want = append(want, step)
			case choice == 5:
				q.PushFront(step)
				want, first = slices.Insert(want, 0, step), first-1
			case len(want) == 0:
			case choice == 6:
				if got := q.PopBack(); got != want[len(want)-1] {
					t.Fatalf("popped %d from the back of %v", got, want)
				}
				want = want[:len(want)-1]
			default:
				if got := q.Pop(); got != want[0] {
					t.Fatalf("popped %d from %v", got, want)
				}
				want, first = want[1:], first+1
			}
			var got []int
			for number, v := range q.All() {
				if got = append(got, v); *q.At(number) != v {
					t.Fatalf("number %d is both %d and %d", number, v, *q.At(number))
				}
			}
			if !slices.Equal(got, want) || q.First() != first || q.At(first-1) != nil || q.At(q.End()) != nil {
				t.Fatalf("got %v from %d, want %v from %d", got, q.First(), want, first)
			}
		}
	}
}

func TestLoopMayChangeTheQueue(t *testing.T) {
	var q Queue[int]
	for i := range 8 {
		q.Push(i)
	}
	var seen []int
	for _, v := range q.All() {
		seen = append(seen, v)
		q.Pop()
		q.Push(q.Pop())
	}
	if want := []int{0, 2, 4, 6}; !slices.Equal(seen, want) {
		t.Errorf("saw %v, want %v", seen, want)
	}
}
