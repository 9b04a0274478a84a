package script

import (
	"slices"

	lua "github.com/mmcdole/lunar"
)

// cellBytes is about the memory of one scalar or table on its way between Go and Lua.
const cellBytes = 48

// ticksEvery so many cells.
const ticksEvery = 64

// A builder lists values for the prelude's build function to pull.
type builder struct {
	cells  []cell
	pulled int
	flat   []lua.Value
}

// A cell is a scalar, or a table whose elements and then keys and values follow it.
type cell struct {
	scalar        lua.Value
	length, pairs int
}

func (b *builder) add(v lua.Value)  { b.cells = append(b.cells, cell{scalar: v}) }
func (b *builder) text(s string)    { b.add(lua.String(s)) }
func (b *builder) number(n float64) { b.add(lua.Number(n)) }

// table returns the cell's index, for a caller that has yet to count.
func (b *builder) table(length, pairs int) int {
	b.cells = append(b.cells, cell{length: length, pairs: pairs})
	return len(b.cells) - 1
}

// field starts a table with one field, whose value comes next.
func (b *builder) field(name string) {
	b.table(0, 1)
	b.text(name)
}

func (b *builder) reset() {
	clear(b.cells)
	b.cells, b.pulled = b.cells[:0], 0
}

// checkCells is called for each of a growing list.
func (m *machine) checkCells(f lua.Frame, n int) {
	if n%ticksEvery == ticksEvery-1 {
		m.reserve(f, float64(n*cellBytes))
	}
}

// pull returns the next cell, as the arguments of build.
func (m *machine) pull(f lua.Frame) lua.Outcome {
	b := &m.toLua
	m.checkCells(f, b.pulled)
	c := b.cells[b.pulled]
	if b.pulled++; c.scalar.Valid() {
		return f.ReturnValue(c.scalar)
	}
	pairs := lua.Number(float64(c.pairs))
	if c.pairs == 0 && c.length <= maxFlatLength && !slices.ContainsFunc(b.cells[b.pulled:][:c.length], isTable) {
		pairs = lua.Bool(false)
	}
	return f.ReturnValues(lua.Nil(), lua.Number(float64(c.length)), pairs)
}

// An array of up to maxFlatLength scalars has false for its number of pairs, and is pulled at once.
const maxFlatLength = 16_000

func isTable(c cell) bool { return !c.scalar.Valid() }

func (m *machine) pullFlat(f lua.Frame) lua.Outcome {
	b, n := &m.toLua, int(numberArg(f, 0))
	b.flat = b.flat[:0]
	for _, c := range b.cells[b.pulled:][:n] {
		b.flat = append(b.flat, c.scalar)
	}
	if b.pulled += n; n >= ticksEvery || b.pulled%ticksEvery < n {
		m.tick(f)
	}
	defer clear(b.flat)
	return f.ReturnValues(b.flat...)
}

// A walker takes the values that the prelude's walk function pushes.
type walker struct {
	nodes []node
	open  []int // the tables that have yet to end
	// A table inside so many others is not entered, and is an error if strict.
	maxDepth int
	strict   bool
}

// A node is a value. A table's keys and values follow it.
type node struct {
	kind   lua.Kind
	scalar lua.Value
	end    int // the index of the node after all of those
}

func (w *walker) reset() {
	clear(w.nodes)
	w.nodes, w.open = w.nodes[:0], w.open[:0]
}

// pairs yields the indexes of a table's keys and values.
func (w *walker) pairs(table int) func(yield func(key, value int) bool) {
	return func(yield func(key, value int) bool) {
		for key := table + 1; key < w.nodes[table].end; {
			value := w.nodes[key].end
			if !yield(key, value) {
				return
			}
			key = w.nodes[value].end
		}
	}
}

// shape counts a table's keys. If all are positive integers it returns the highest, and otherwise -1.
func (w *walker) shape(table int) (count, highest int) {
	for key := range w.pairs(table) {
		count++
		if n, _ := w.nodes[key].scalar.AsNumber(); highest >= 0 && n >= 1 && n == float64(int32(n)) {
			highest = max(highest, int(n))
		} else {
			highest = -1
		}
	}
	return count, highest
}

// elements returns the indexes of an array's values, in order, with zero for a hole.
func (w *walker) elements(table, length int) []int {
	indexes := make([]int, length)
	for key, value := range w.pairs(table) {
		n, _ := w.nodes[key].scalar.AsNumber()
		indexes[int(n)-1] = value
	}
	return indexes
}

// push takes a value, and returns whether it is a table whose contents are wanted.
func (m *machine) push(f lua.Frame) lua.Outcome {
	w := &m.fromLua
	m.checkCells(f, len(w.nodes))
	n := node{kind: f.Kind(0), scalar: scalarArg(f, 0), end: len(w.nodes) + 1}
	switch {
	case n.kind != lua.TableKind:
	case len(w.open) < w.maxDepth:
		w.open = append(w.open, len(w.nodes))
	case w.strict:
		raise(f, "Cannot serialise, excessive nesting (%d)", w.maxDepth+1)
	default:
		n.kind = lua.NilKind
	}
	w.nodes = append(w.nodes, n)
	return f.ReturnBool(n.kind == lua.TableKind)
}

// pushPair takes a key and its value at once, and returns true, unless either is a table.
func (m *machine) pushPair(f lua.Frame) lua.Outcome {
	w, kinds := &m.fromLua, [...]lua.Kind{f.Kind(0), f.Kind(1)}
	if slices.Contains(kinds[:], lua.TableKind) {
		return f.ReturnBool(false)
	}
	for i, kind := range kinds {
		m.checkCells(f, len(w.nodes))
		w.nodes = append(w.nodes, node{kind, scalarArg(f, i), len(w.nodes) + 1})
	}
	return f.ReturnBool(true)
}

// scalarArg returns nil for any other kind of argument.
func scalarArg(f lua.Frame, i int) lua.Value {
	if kind := f.Kind(i); kind != lua.BoolKind && kind != lua.NumberKind && kind != lua.StringKind {
		return lua.Nil()
	}
	v, _ := f.Argument(i)
	return v
}

func (m *machine) beginWalk(f lua.Frame, maxDepth int, strict bool) lua.Outcome {
	m.fromLua.reset()
	m.fromLua.maxDepth, m.fromLua.strict = maxDepth, strict
	return f.Return()
}

func (m *machine) tapeFunctions() functions {
	return functions{"pull": m.pull, "pull_flat": m.pullFlat, "push": m.push, "push_pair": m.pushPair, "pop": func(f lua.Frame) lua.Outcome {
		w := &m.fromLua
		last := len(w.open) - 1
		w.nodes[w.open[last]].end, w.open = len(w.nodes), w.open[:last]
		return f.Return()
	}}
}

// An encoder builds a string of bounded size.
type encoder struct {
	*machine
	f      lua.Frame
	out    []byte
	values int
}

// grow precedes a value of up to some size.
func (e *encoder) grow(bytes int) {
	if e.values++; e.values%ticksEvery == 0 || bytes > ticksEvery {
		e.reserve(e.f, float64(len(e.out))+float64(bytes))
	}
}

func (e *encoder) result() lua.Outcome { return e.f.ReturnString(string(e.out)) }
