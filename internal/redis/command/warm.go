package command

import "github.com/homestead-db/homestead/internal/storage/store"

// Warm reads what Run would look up first. Called off the event loop, it keeps
// the loop from waiting for the disk.
func (r *Runner) Warm(p *Program, tx *store.Tx, partition []byte) {
	r.begin(tx, Env{Partition: partition}, nil, false)
	defer r.end()
	if len(p.Once) > 0 {
		r.load(store.Outcomes, r.outcomeKey(p.Once))
	}
	for _, w := range p.Watches {
		r.versionOf(w.Key)
	}
	for _, args := range p.Commands {
		switch {
		case p.Mode == Versions || p.Mode == forget:
			r.warmWords(p.Mode, args)
		case len(args) > 1:
			r.warmCommand(args)
		}
	}
}

func (r *Runner) warmWords(mode Mode, words [][]byte) {
	for _, word := range words {
		if mode == Versions {
			r.versionOf(word)
		} else {
			r.load(store.Outcomes, r.outcomeKey(word))
		}
	}
}

func (r *Runner) warmCommand(args [][]byte) {
	spec := Lookup(args[0])
	if spec == nil {
		return
	}
	r.keys = spec.Keys(args, r.keys[:0])
	for _, key := range r.keys {
		if o := r.open(key); o.spread() {
			o.warm(args[2:])
		}
		r.abandonObjects()
	}
	clear(r.keys)
}

// warm reads the parts of a spread value that a command with these arguments is
// likely to need: the members that they may name, a list's ends, or a string's
// last chunks.
func (o *object) warm(args [][]byte) {
	switch o.kind {
	case stringKind:
		const likelyBytes = 32 * chunkBytes
		for offset := o.count - 1; offset >= max(o.count-likelyBytes, 0); offset -= chunkBytes {
			o.page(chunkAt(offset))
		}
	case listKind:
		o.at(0)
		o.at(o.count - 1)
	default:
		o.warmMembers(args)
	}
}

func (o *object) warmMembers(args [][]byte) {
	const likelyNames = 64
	for _, name := range args[:min(len(args), likelyNames)] {
		if value, ok := o.lookup(name); ok && o.kind == zsetKind {
			o.rankOf(entry{name, value})
		}
	}
}
