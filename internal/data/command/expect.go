package command

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// FirstCommands returns as many as are worth loading ahead.
func (p *Program) FirstCommands() [][][]byte { return p.Commands[:min(len(p.Commands), 4)] }

// Expect names some of the stored keys that a program will use: its outcome's, and the first word after
// each command's name. They are only hints, and each is valid only during its visit.
func (r *Runner) Expect(p *Program, name []byte, nameHash uint64, visit func(store.Space, []byte)) {
	if len(p.Once) > 0 {
		r.KeyBuffer = layout.AppendOutcomeKey(r.KeyBuffer[:0], name, p.Once)
		visit(store.Outcomes, r.KeyBuffer)
		visit(store.Outcomes, r.KeyBuffer[:len(r.KeyBuffer)-len(p.Once)])
	}
	for _, args := range p.FirstCommands() {
		if len(args) > 1 && len(args[1]) <= engine.MaxKeyBytes {
			r.KeyBuffer = layout.AppendRecordKeyIn(r.KeyBuffer[:0], args[1], name, nameHash)
			visit(store.Records, r.KeyBuffer)
		}
	}
}
