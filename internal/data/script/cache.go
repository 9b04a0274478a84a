package script

import (
	"errors"
	"sync"
	"time"
)

// A Cache holds the scripts that were used last. It is safe for concurrent use, and its zero
// value is empty.
type Cache struct {
	mu sync.Mutex
	// When young is full it becomes old, and the old one's scripts that were not used meanwhile go.
	young, old generation
}

type generation struct {
	bySource, bySHA map[string]*Script
	bytes           int
}

const (
	generationBytes = 8 << 20
	overheadBytes   = 512 // of a script, beside its source and its code
)

// Compiled saves the process from compiling a script for each call. Other caches fill from it.
var Compiled Cache

// Find returns the script with a source, or nil.
func (c *Cache) Find(source []byte) *Script {
	return c.find(func(g *generation) *Script { return g.bySource[string(source)] })
}

// Named returns the script with a SHA, or nil.
func (c *Cache) Named(sha []byte) *Script {
	return c.find(func(g *generation) *Script { return g.bySHA[string(sha)] })
}

func (c *Cache) find(in func(*generation) *Script) *Script {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := in(&c.young)
	if s == nil {
		if s = in(&c.old); s != nil {
			c.add(s)
		}
	}
	return s
}

// compiling is held for a long source, which can take tens of megabytes to compile.
var compiling = make(quota, 1)

// compileTime includes the wait for that. Tests of other limits raise it.
var compileTime = MaxTime

// Load is Find, but compiles a script that is missing. Its error is a reply, code first.
func (c *Cache) Load(source []byte) (s *Script, err error) {
	if s = c.Find(source); s != nil {
		return s, nil
	}
	deadline := time.Now().Add(compileTime)
	if c == &Compiled && isLong(source) {
		waits := compiling.full()
		if !compiling.take(compileTime) {
			return nil, ErrBusy
		}
		defer func() {
			if compiling.leave(); waits && errors.Is(err, ErrTime) {
				err = ErrBusy
			}
		}()
		if s = c.Find(source); s != nil {
			return s, nil
		}
	}
	if c == &Compiled {
		s, err = compileBy(string(source), deadline)
	} else {
		s, err = Compiled.Load(source)
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.add(s)
	}
	return s, err
}

// SlowToLoad reports whether Load would hold up a goroutine that others depend on.
func SlowToLoad(source []byte) bool { return isLong(source) && Compiled.Find(source) == nil }

func isLong(source []byte) bool {
	const briefBytes = 2 << 10
	return len(source) > briefBytes && len(source) <= MaxSourceBytes
}

func (c *Cache) add(s *Script) {
	if c.young.bytes >= generationBytes {
		c.young, c.old = generation{}, c.young
	}
	g := &c.young
	if g.bySHA == nil {
		g.bySource, g.bySHA = map[string]*Script{}, map[string]*Script{}
	}
	g.bySource[string(s.Source)], g.bySHA[s.SHA] = s, s
	g.bytes += overheadBytes + 2*len(s.Source) + len(s.Packed) + s.codeBytes
}

// Flush forgets every script.
func (c *Cache) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old = generation{}, generation{}
}
