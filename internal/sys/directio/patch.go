package directio

import "sync/atomic"

// A Patch overwrites part of another file, durably and through the page cache, once a write has become durable.
// It opens that file anew, and so finds whichever has the name by then. Its failure is not the write's.
type Patch struct {
	Path   string
	Offset int64
	Data   []byte

	path  []byte // as the kernel takes it
	stage uint32
}

// The stages of a Patch.
const (
	unwritten = iota
	writing
	written
)

// Reset readies a patch that is not under way for another write.
func (p *Patch) Reset() { atomic.StoreUint32(&p.stage, unwritten) }

// Writing reports that the patch is what a Writer waits for. Any goroutine may call it.
func (p *Patch) Writing() bool { return atomic.LoadUint32(&p.stage) == writing }

// Written reports that the patch has become durable since its Reset.
func (p *Patch) Written() bool { return atomic.LoadUint32(&p.stage) == written }
