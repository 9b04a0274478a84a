package archive

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
)

const (
	// mergeBlocks are read ahead over all of a merge's runs, and up to spanBlocks of one at a time.
	mergeBlocks, spanBlocks = 512, 32
	// parallelReads bounds one merge's, or one log's, requests to its bucket.
	parallelReads = 32
)

// A runReader yields the items in some of a run's blocks.
type runReader struct {
	from   *objects
	run    run  // with only the blocks that are yet to be asked for
	number int  // among the merge's
	logged bool // it is of the log, and not of the copy

	ahead  future[[][]byte]
	blocks [][]byte
	item   item
}

// A merge yields the items of some runs by partition, and within one in the order of the runs.
type merge struct {
	readers  []*runReader
	span     int
	requests chan struct{}
	// advanced is told of the stored bytes that have been read.
	advanced func(bytes int64)
}

// add includes a run. Unless ranks is nil, it reads only the blocks that may have one of those, which are sorted.
func (m *merge) add(from *objects, r run, ranks []rank) {
	if ranks != nil {
		r.Blocks = slices.DeleteFunc(slices.Clone(r.Blocks), func(b block) bool {
			i, _ := slices.BinarySearch(ranks, b.First)
			return i == len(ranks) || ranks[i] > b.Last
		})
	}
	if len(r.Blocks) > 0 {
		m.readers = append(m.readers, &runReader{from: from, run: r, number: len(m.readers)})
	}
}

// addLog includes a run of the log, whose reading has been counted.
func (m *merge) addLog(from *objects, r run) {
	m.readers = append(m.readers, &runReader{from: from, run: r, number: len(m.readers), logged: true})
}

// addSorted includes the end of the log, which is still in memory.
func (m *merge) addSorted(s *sorter) {
	r := &runReader{number: len(m.readers), logged: true}
	s.eachBlock(func(plain []byte, _, _ rank) { r.blocks = append(r.blocks, slices.Clone(plain)) })
	if len(r.blocks) > 0 {
		m.readers = append(m.readers, r)
	}
}

// each visits the items, whose memory is never used again.
func (m *merge) each(ctx context.Context, visit func(i *item, logged bool) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.span, m.requests = min(max(mergeBlocks/max(len(m.readers), 1), 1), spanBlocks), make(chan struct{}, parallelReads)
	for _, r := range m.readers {
		m.readAhead(ctx, r)
	}
	for _, r := range m.readers {
		if _, err := m.advance(ctx, r); err != nil {
			return err
		}
	}
	for heap.Init(m); len(m.readers) > 0; {
		if err := visit(&m.readers[0].item, m.readers[0].logged); err != nil {
			return err
		} else if more, err := m.advance(ctx, m.readers[0]); err != nil {
			return err
		} else if more {
			heap.Fix(m, 0)
		} else {
			heap.Pop(m)
		}
	}
	return nil
}

func (m *merge) advance(ctx context.Context, r *runReader) (more bool, err error) {
	if len(r.blocks) == 0 {
		if r.ahead == nil {
			return false, nil
		} else if r.blocks, err = r.ahead(); err != nil {
			return false, err
		}
		m.readAhead(ctx, r)
	}
	if r.item, r.blocks[0] = cutItem(r.blocks[0]); len(r.blocks[0]) == 0 {
		r.blocks[0], r.blocks = nil, r.blocks[1:]
	}
	r.item.rank = rankOf(r.item.name)
	return true, nil
}

// readAhead asks for the next blocks that lie together.
func (m *merge) readAhead(ctx context.Context, r *runReader) {
	all, n := r.run.Blocks, 1
	if r.ahead = nil; len(all) == 0 {
		return
	}
	for n < min(len(all), m.span) && all[n].Offset == all[n-1].Offset+all[n-1].Bytes {
		n++
	}
	r.run.Blocks = all[n:]
	r.ahead = begin(func() (blocks [][]byte, _ error) {
		m.requests <- struct{}{}
		defer func() { <-m.requests }()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		data, err := r.from.bucket.GetRange(ctx, r.run.Name, all[0].Offset, all[n-1].Offset+all[n-1].Bytes-all[0].Offset)
		if err != nil {
			return nil, asDamage(err)
		}
		if !r.logged {
			m.advanced(int64(len(data)))
		}
		for _, b := range all[:n] {
			plain, err := r.from.unseal(r.run.Name, b.Offset, data[:b.Bytes])
			if err != nil {
				return nil, err
			}
			blocks, data = append(blocks, plain), data[b.Bytes:]
		}
		return blocks, nil
	})
}

func (m *merge) Len() int      { return len(m.readers) }
func (m *merge) Swap(i, j int) { m.readers[i], m.readers[j] = m.readers[j], m.readers[i] }
func (m *merge) Push(r any)    { m.readers = append(m.readers, r.(*runReader)) }

func (m *merge) Less(i, j int) bool {
	a, b := m.readers[i], m.readers[j]
	return cmp.Or(a.item.compare(&b.item), a.number-b.number) < 0
}

func (m *merge) Pop() any {
	last := m.readers[len(m.readers)-1]
	m.readers = m.readers[:len(m.readers)-1]
	return last
}
