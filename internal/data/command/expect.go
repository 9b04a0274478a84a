package command

import "github.com/homestead-db/homestead/internal/storage/store"

// FirstCommands returns as many as are worth loading ahead.
func (p *Program) FirstCommands() [][][]byte { return p.Commands[:min(len(p.Commands), 4)] }

// Expect names some of the stored keys that a program will use: its outcome's, and the first word after
// each command's name. They are only hints, and each is valid only during its visit.
func (r *Runner) Expect(p *Program, name []byte, nameHash uint64, visit func(store.Space, []byte)) {
	if len(p.Once) > 0 {
		r.key = appendOutcomeKey(r.key[:0], name, p.Once)
		visit(store.Outcomes, r.key)
		visit(store.Outcomes, r.key[:len(r.key)-len(p.Once)])
	}
	for _, args := range p.FirstCommands() {
		if len(args) > 1 && len(args[1]) <= MaxKeyBytes {
			r.key = AppendRecordKeyIn(r.key[:0], args[1], name, nameHash)
			visit(store.Records, r.key)
		}
	}
}

// A command has from leastExpected up to mostExpected of its keys or members loaded together, so that its waits for memory overlap.
const leastExpected, mostExpected = 3, 64

// expectKeys takes every so many of some words for a key.
func (r *Runner) expectKeys(words [][]byte, step int) {
	r.expectEach(store.Records, words, step, func(key []byte) []byte {
		r.key = AppendRecordKey(r.key[:0], key)
		return r.key
	})
}

// expectMembers takes every so many for a member's name.
func (o *object) expectMembers(words [][]byte, step int) {
	if o.spread() {
		o.r.expectEach(store.Members, words, step, func(name []byte) []byte { return o.bucketKey(o.hash(name)) })
	}
}

func (r *Runner) expectEach(space store.Space, words [][]byte, step int, keyOf func(word []byte) []byte) {
	if r.tx == nil || len(words) <= (leastExpected-1)*step {
		return
	}
	const longestBytes = 256 // a longer one takes longer to hash than to wait for
	for i := 0; i < min(len(words), mostExpected*step); i += step {
		if len(words[i]) <= longestBytes {
			r.tx.Expect(space, keyOf(words[i]))
		}
	}
	r.tx.LoadExpected()
}
