package server

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// redis-py's asyncio client gives the sending of a whole pipeline one timeout, and then sends it all again.
// Nothing shows whether it has one, so it can be neither held up nor cut off. What would lie in its
// socket is therefore taken off as it comes, whatever the connection is waiting for, and put in a file.
// If no file will take it, the sender is held up only briefly, and a batch that is then too large for
// memory is refused.

const (
	// spoolChunk is written or read at once, and chunksPerTurn leave the socket in one turn.
	spoolChunk    = 256 << 10
	chunksPerTurn = 4
	// A process has at most maxSpools, and one for so many of the files that it may open.
	maxSpools, filesPerSpool = 64, 128
)

var (
	errNoSpoolRoom = errors.New("there is no room for more")
	errDiskIsLate  = errors.New("the disk has not responded")
)

// A Scratch is a folder for files that have no name.
type Scratch struct {
	Dir string
	// HasRoom reports whether they may grow. It may block.
	HasRoom func() bool
	// Hangs reports that the disk is known not to respond. It does not block.
	Hangs func() bool
	// Patience is how long a connection waits for the disk to take one turn's input.
	Patience time.Duration
}

type scratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// A spool extends a socket's buffer. Its input is in the order of head, file and tail.
type spool struct {
	head, tail    []byte
	file          scratchFile
	written, read int64
	steps         sync.WaitGroup // on the disk, which may outlast the wait for them
	placed        bool           // among those that may have a file
	// full says that the tail cannot be written, for as long as the spool lasts. It has since grown by overflowed bytes.
	full       bool
	overflowed int
	// lost says that some input cannot be had again. The rest is only counted, until the connection has forfeited it all.
	lost bool
}

// spoolInput takes in what has arrived, while nothing else does. If it suspends the task, it wakes it again.
func (c *conn) spoolInput() {
	if c.right == 0 || c.stopped.Load() || c.spool == nil && !c.openSpool() {
		return
	}
	s, began := c.spool, poll.Now()
	due := began + c.server.options.Scratch.Patience
	for range chunksPerTurn {
		if c.stopped.Load() {
			return
		}
		if s.full || s.lost {
			c.overflow(began)
			return
		}
		n, err := c.readSocket(s.tail[len(s.tail):spoolChunk]) // an end of the stream will be read again
		if s.tail = s.tail[:len(s.tail)+n]; err != nil {
			return
		}
		if err := c.storeTail(due); err != nil {
			s.full = true
			c.server.options.Logger.Debug("a batch cannot wait on the disk", "error", err)
		}
	}
}

// mayHoldUp notes that input is left in the socket from the given time on, and reports whether that may go on.
// Without a census nothing else can be done.
func (c *conn) mayHoldUp(from time.Duration) bool {
	if c.heldUpUntil == 0 {
		c.heldUpUntil = from + c.server.limits.holdTime
		time.AfterFunc(c.heldUpUntil-poll.Now(), c.task.Wake)
	}
	return !c.census.valid || poll.Now() < c.heldUpUntil
}

// overflow takes a turn's input that no file will, once its sender can wait no longer.
func (c *conn) overflow(began time.Duration) {
	s := c.spool
	if !s.lost && c.mayHoldUp(began) {
		return
	}
	defer c.settle()
	scratch := borrowWorkspace()
	defer scratch.release()
	for range spoolChunk / readBytes {
		buf := scratch.in[:readBytes]
		n, err := c.readSocket(buf) // an end of the stream will be read again
		if n == 0 {
			return
		}
		c.heldBack.Store(true)
		if size := s.overflowed + n; !s.lost && size <= maxAheadBytes && !c.server.budget.Refuses(size) {
			s.tail, s.overflowed = append(s.tail, buf[:n]...), size
		} else {
			s.lost, s.head, s.tail, s.overflowed = true, nil, nil, 0
			c.stall()
		}
		if err != nil {
			break
		}
	}
	c.task.Wake()
}

func (c *conn) maySpool() bool { return c.server.options.Scratch != nil && c.uses(timeWholeSends...) }

func (c *conn) openSpool() bool {
	server := c.server
	if !c.maySpool() || c.socket.Unread() < fullSocketBytes {
		return false
	}
	if server.placeSpool() {
		c.spool = &spool{placed: true, tail: make([]byte, 0, spoolChunk)}
	} else if !c.mayHoldUp(poll.Now()) {
		c.spool = &spool{full: true}
	}
	return c.spool != nil
}

// placeSpool counts one more that may have a file, if it can be had.
func (s *Server) placeSpool() bool {
	if s.overdueWrites.Load() > 0 || s.options.Scratch.Hangs() {
		return false
	}
	if int(s.spools.Add(1)) > min(maxSpools, int(s.limits.files())/filesPerSpool) {
		s.spools.Add(-1)
		return false
	}
	return true
}

// storeTail moves the tail to the file. A write that is not done when it is due counts for nothing.
func (c *conn) storeTail(due time.Duration) error {
	s, server := c.spool, c.server
	chunk, offset, ended := s.tail, s.written, make(chan struct{})
	defer time.AfterFunc(due-poll.Now(), c.task.Wake).Stop()
	err := c.onDisk(func() error { defer close(ended); return s.write(server, chunk, offset) }, func() bool { return c.now >= due })
	if err == nil {
		server.spooled.Add(spoolChunk)
		c.heldBack.Store(true) // as it reads no reply until it has sent everything
		s.written, s.tail = offset+spoolChunk, chunk[:0]
	} else if errors.Is(err, errDiskIsLate) {
		server.overdueWrites.Add(1)
		go func() {
			<-ended
			server.overdueWrites.Add(-1)
		}()
	}
	return err
}

func (s *spool) write(server *Server, chunk []byte, offset int64) error {
	scratch := server.options.Scratch
	if server.spooled.Load()+spoolChunk > server.limits.spoolBytes || !scratch.HasRoom() {
		return errNoSpoolRoom
	}
	if s.file == nil {
		file, err := os.CreateTemp(scratch.Dir, ".batch")
		if err != nil {
			return err
		}
		s.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	_, err := s.file.WriteAt(chunk, offset)
	return err
}

// loadHead fetches the file's next chunk. A long wait is a pause for this connection, as its client may have
// given up meanwhile. Without a census there is no going on, and only the connection's end cuts it short.
func (c *conn) loadHead() error {
	s, began := c.spool, poll.Now()
	chunk, offset := make([]byte, spoolChunk), s.read
	defer time.AfterFunc(pauseTime, c.task.Wake).Stop()
	givesUp := func() bool {
		return c.stopped.Load() || c.socket.Failed() || c.census.valid && c.now-began >= pauseTime
	}
	err := c.onDisk(func() error { _, err := s.file.ReadAt(chunk, offset); return err }, givesUp)
	if err != nil || poll.Now()-began > pauseTime {
		c.stall()
	}
	if err == nil {
		s.head, s.read = chunk, offset+spoolChunk
	}
	return err
}

// readSpool fills buf unless the spool runs out, which ends it.
func (c *conn) readSpool(buf []byte) (n int, err error) {
	for s := c.spool; c.spool != nil && n < len(buf); {
		switch {
		case c.socket.Failed(): // its client may be sending it all again
			c.closeSpool()
			return 0, os.ErrClosed
		case s.lost:
			return n, poll.ErrWouldBlock
		case len(s.head) > 0:
			size := copy(buf[n:], s.head)
			n, s.head = n+size, s.head[size:]
		case s.read < s.written:
			if err := c.loadHead(); err != nil {
				if !errors.Is(err, errDiskIsLate) {
					c.server.options.Logger.Warn("cannot read a batch back from the disk", "error", err)
				}
				if s.lost = c.census.valid; !s.lost {
					c.closeSpool()
					c.stopReading()
					return n, err
				}
			}
		case len(s.tail) > 0:
			if s.head, s.tail = s.tail, nil; !s.full {
				s.tail = make([]byte, 0, spoolChunk)
			}
		default:
			c.closeSpool()
		}
	}
	return n, nil
}

func (c *conn) closeSpool() {
	s, server := c.spool, c.server
	if s == nil {
		return
	}
	if c.spool = nil; !s.placed {
		return
	}
	go func() { // as it takes a while to free a large file
		if s.steps.Wait(); s.file != nil {
			_ = s.file.Close()
		}
		server.spooled.Add(-s.written)
		server.spools.Add(-1)
	}()
}

// onDisk awaits a step that may block, unless it gives up, and lets replies leave meanwhile. The task is woken
// again, as it may have been for something else.
func (c *conn) onDisk(step func() error, givesUp func() bool) error {
	var done atomic.Bool
	var err error
	c.spool.steps.Go(func() {
		err = step()
		done.Store(true)
		c.task.Wake()
	})
	defer c.task.Wake()
	for !done.Load() {
		if c.flush(); givesUp() && !done.Load() {
			return errDiskIsLate
		}
		c.suspend()
	}
	return err
}
