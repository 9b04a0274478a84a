package server

import (
	"errors"
	"os"
	"sync/atomic"
)

// redis-py's asyncio client gives the sending of a whole pipeline one timeout, and then sends it all again.
// Nothing shows whether it has one, so it can be neither held up nor cut off. What it sends beyond its
// backlog is therefore taken off the socket as it comes, and waits in a file.

const (
	// spoolChunk is written or read at once, and chunksPerTurn leave the socket in one turn.
	spoolChunk    = 256 << 10
	chunksPerTurn = 4
	// A process has at most maxSpools, and one for so many of the files that it may open.
	maxSpools, filesPerSpool = 64, 128
)

var errNoSpoolRoom = errors.New("there is no room for more")

// A Scratch is a folder for files that have no name.
type Scratch struct {
	Dir string
	// HasRoom reports whether they may grow. It may block.
	HasRoom func() bool
}

// A spool extends a socket's buffer. Its input is in the order of head, file and tail.
type spool struct {
	head, tail    []byte
	file          *os.File
	written, read int64
	// full says that the tail could not be written. The sender is then held up, until the spool is empty.
	full bool
}

// spoolInput takes in what has arrived, beyond a backlog that is full.
func (c *conn) spoolInput() {
	if c.spool == nil && !c.openSpool() {
		return
	}
	s := c.spool
	for range chunksPerTurn {
		if s.full || c.stopped.Load() {
			return
		}
		n, err := c.readSocket(s.tail[len(s.tail):spoolChunk]) // an end of the stream will be read again
		if s.tail = s.tail[:len(s.tail)+n]; err != nil {
			return
		}
		if err := c.onDisk(func() error { return s.store(c.server) }); err != nil {
			s.full = true
			c.server.options.Logger.Debug("a batch cannot wait on the disk, so its sender is slowed", "error", err)
		}
	}
}

func (c *conn) openSpool() bool {
	server := c.server
	if server.options.Scratch == nil || !c.uses(timeWholeSends...) || c.socket.Unread() < fullSocketBytes {
		return false
	}
	if int(server.spools.Add(1)) > min(maxSpools, int(server.limits.files())/filesPerSpool) {
		server.spools.Add(-1)
		return false
	}
	c.spool = &spool{tail: make([]byte, 0, spoolChunk)}
	return true
}

// store moves the tail to the file.
func (s *spool) store(server *Server) (err error) {
	scratch, size := server.options.Scratch, int64(len(s.tail))
	if server.spooled.Load()+size > server.limits.spoolBytes || !scratch.HasRoom() {
		return errNoSpoolRoom
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(scratch.Dir, ".batch"); err != nil {
			return err
		} else if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(s.tail, s.written); err != nil {
		return err
	}
	server.spooled.Add(size)
	s.written, s.tail = s.written+size, s.tail[:0]
	return nil
}

// readSpool fills buf unless the spool runs out, which ends it.
func (c *conn) readSpool(buf []byte) (n int, err error) {
	for s := c.spool; c.spool != nil && n < len(buf); {
		switch {
		case c.socket.Failed(): // its client may be sending it all again
			c.closeSpool()
			return 0, os.ErrClosed
		case len(s.head) > 0:
			size := copy(buf[n:], s.head)
			n, s.head = n+size, s.head[size:]
		case s.read < s.written:
			chunk := make([]byte, spoolChunk)
			if err := c.onDisk(func() error { _, err := s.file.ReadAt(chunk, s.read); return err }); err != nil {
				c.server.options.Logger.Warn("cannot read a batch back from the disk", "error", err)
				c.stopReading()
				return n, err
			}
			s.head, s.read = chunk, s.read+spoolChunk
		case len(s.tail) > 0:
			s.head, s.tail = s.tail, make([]byte, 0, spoolChunk)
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
	c.spool = nil
	go func() { // as it takes a while to free a large file
		if s.file != nil {
			_ = s.file.Close()
		}
		server.spooled.Add(-s.written)
		server.spools.Add(-1)
	}()
}

// onDisk awaits a step that may block. The task is woken again, as it may have been for something else meanwhile.
func (c *conn) onDisk(step func() error) (err error) {
	var done atomic.Bool
	go func() {
		err = step()
		done.Store(true)
		c.task.Wake()
	}()
	for !done.Load() {
		c.suspend()
	}
	c.task.Wake()
	return err
}
