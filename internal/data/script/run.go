package script

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	lua "github.com/mmcdole/lunar"
)

// Limits on one run.
const (
	// MaxTime includes the commands that the script calls.
	MaxTime = 1200 * time.Millisecond
	// MaxWait is how long a request may wait for another script before it begins, and still be answered in time.
	MaxWait = 250 * time.Millisecond
	// MaxHeapBytes bounds what a script holds, and separately a value that it converts.
	MaxHeapBytes = 32 << 20

	briefTime  = 400 * time.Microsecond
	briefBytes = 256 << 10
	// briefBackstop is a brief run's timer. A shorter one would fire no sooner on a busy machine.
	briefBackstop = 5 * time.Millisecond
	// Any number of runs may have this much. Few at a time may have more, and one that needs more heap starts again.
	smallHeapBytes = 4 << 20
	shortTime      = 20 * time.Millisecond
	// restTime keeps the large heap unused after a runaway. Its garbage slows all that the process does.
	restTime = 400 * time.Millisecond

	// PeakBytes is about what the process holds for a script at the limit: its heap, and a value on its way in or out.
	PeakBytes = 2 * MaxHeapBytes
)

// Why a run was stopped. No script can catch these.
var (
	ErrTime   = fmt.Errorf("ERR script exceeds the limit of %v on time, and has written nothing", MaxTime)
	ErrMemory = fmt.Errorf("ERR script exceeds the limit of %d MiB on memory, and has written nothing", MaxHeapBytes>>20)
	// ErrBusy means that the script needs much time or memory, and others have had the room for that past its Patience.
	ErrBusy = errors.New("TRYAGAIN: overloaded: other scripts that need much time or memory are running")
	// ErrHost means that the Host has said so.
	ErrHost = errors.New("ERR script was stopped")
)

// errFault keeps a bug in the interpreter from stopping every home that a script is sent to.
func errFault(fault any) error {
	return fmt.Errorf("ERR the Lua interpreter has failed on this script, which has written nothing: %v", fault)
}

// A Host runs a script's commands.
type Host interface {
	// Call returns a command's reply, which need only last until the next. It may keep the words.
	// If it reports false, the script is stopped.
	Call(words [][]byte, resp3 bool) (reply []byte, ok bool)
	// Failed tells of a command that never came to Call, as its words were not all strings or numbers.
	Failed(name, reply string)
	// Permits reports whether this script may call a command. It fails if there is no such command.
	Permits(words [][]byte) (bool, error)
	// Restart undoes all calls so far, as the script is to start again with up to PeakBytes.
	// If it reports false, the script is stopped.
	Restart() bool
}

// A Call is what a run is given.
type Call struct {
	Host       Host
	Keys, Args [][]byte
	// Seed is the source of math.random.
	Seed uint64
	// Brief lowers the limits to what others can wait for. A script that passes those is to be run again without.
	Brief bool
	// Time, unless zero, replaces MaxTime.
	Time time.Duration
	// Patience bounds each wait for other scripts. Zero is for a run that holds nobody up.
	Patience time.Duration
	// Partition, unless nil, says that a call which gets ErrBusy is made again, and tells it from others.
	Partition []byte

	spent time.Duration // in a run with the small heap
}

// Run runs the script, and hands its reply to use, which must not keep it. The script's own errors
// are replies too. Run fails only if the script was stopped, and its writes must then be undone.
func (s *Script) Run(call Call, use func(*Reply)) error {
	if call.Brief || call.Partition == nil {
		return s.runSmall(call, use)
	}
	return s.unlessBusy(call, func() error { return s.runSmall(call, use) })
}

func (s *Script) runSmall(call Call, use func(*Reply)) error {
	m := machines.Get().(*machine)
	took, err := m.run(s, call)
	if err == nil {
		if use(&m.reply); !s.overruns.finished.Load() {
			s.overruns.finished.Store(true)
		}
	}
	// A long run may have left a large heap. Any leaves a little that only Go's collector frees.
	const maxRuns, maxCodeBytes, maxTime = 20_000, smallHeapBytes / 2, 4 * briefTime
	if m.runs++; m.runs < maxRuns && m.codeBytes < maxCodeBytes && took < maxTime && !m.spent {
		m.reset()
		machines.Put(m)
	}
	if errors.Is(err, ErrMemory) && !call.Brief {
		call.spent = took
		return s.runLarge(call, use)
	}
	return err
}

func (s *Script) runLarge(call Call, use func(*Reply)) (err error) {
	if !s.take(largeHeap, call) {
		return ErrBusy
	}
	defer func() {
		if errors.Is(err, ErrMemory) && call.Partition != nil {
			time.AfterFunc(restTime, largeHeap.leave)
		} else {
			largeHeap.leave()
		}
	}()
	if !call.Host.Restart() {
		return ErrHost
	}
	m := newMachine(MaxHeapBytes)
	if _, err = m.run(s, call); err == nil {
		use(&m.reply)
	}
	return err
}

// A machine is an interpreter with the sandbox set up.
//
// Tables cross between Go and Lua only as a series of scalars, which the prelude takes apart and puts
// together. A table that Go has held would count toward the heap's limit until Go's next collection.
type machine struct {
	state     *lua.State
	heapBytes int // its limit
	// The timer ends the context, which stops a script that is in the libraries and meets no check.
	timer   *time.Timer
	context context.Context
	// These come from the prelude.
	entry, prepare, null lua.Value
	pass                 *lua.Table

	functions       map[*Script]lua.Value
	runs, codeBytes int
	spent           bool // it has failed, or held a value that a brief run could not

	current
	toLua   builder
	fromLua walker
	reply   Reply
}

// current is the state of one run. Nothing else that a script can change outlives it.
type current struct {
	Call
	script        *Script
	started       time.Time
	stopped       error
	inHost, resp3 bool
	long          bool // it has a place in longTime
	random        generator
	json          jsonOptions
}

var machines = sync.Pool{New: func() any { return newMachine(smallHeapBytes) }}

//go:embed prelude.lua
var preludeSource string

const preludeName = "prelude"

var prelude = sync.OnceValue(func() *lua.Prototype { return must(lua.Compile("@"+preludeName, preludeSource)) })

// must is for what fails only if this package has a bug.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type functions = map[string]lua.NativeFunc

func newMachine(heapBytes int) *machine {
	libraries := lua.LibrarySet{lua.BaseLibrary, lua.TableLibrary, lua.StringLibrary, lua.MathLibrary}
	state := must(lua.New(lua.Options{Libraries: libraries, MaxHeapBytes: heapBytes}))
	ctx, cancel := context.WithCancel(context.Background())
	m := &machine{state: state, heapBytes: heapBytes, context: ctx, timer: time.AfterFunc(math.MaxInt64, cancel), functions: map[*Script]lua.Value{}}
	m.timer.Stop()
	table := func(sets ...functions) lua.Value {
		t, all := must(state.NewTable()), functions{}
		for _, set := range sets {
			maps.Copy(all, set)
		}
		check(state.SetFunctions(t, all))
		return t.Value()
	}
	results := must(state.Call(must(state.LoadPrototype(prelude())).Value(),
		table(m.guards(), m.tapeFunctions(), m.replyFunctions(), m.hostFunctions(), m.jsonFunctions(), m.msgpackFunctions()),
		table(m.redisLibrary()), table(m.jsonSettings()), table(m.weighed(bitLibrary)), table(m.weighed(m.structLibrary())), table(m.weighed(mathLibrary))))
	m.entry, m.prepare, m.null = results[0], results[1], results[2]
	m.pass, _ = results[3].AsTable()
	return m
}

func (m *machine) run(s *Script, call Call) (took time.Duration, err error) {
	defer func() {
		if m.long {
			longTime.leave()
			m.spent = true
		}
		if m.spent = !m.timer.Stop() || m.spent; m.inHost { // a fault of the host's own
			return
		} else if fault := recover(); fault != nil {
			err, m.spent = errFault(fault), true
		}
	}()
	call.Time = cmp.Or(call.Time, MaxTime)
	function, ok := m.functions[s]
	if !ok {
		code := s.code
		if started := time.Now().Add(-call.spent); m.heapBytes == MaxHeapBytes {
			code = s.largeCode(started.Add(call.Time))
			call.spent = time.Since(started)
		}
		if m.codeBytes += s.codeBytes; s.codeBytes > m.heapBytes/2 {
			return 0, ErrMemory
		}
		if function, err = m.state.CallOne(m.prepare, must(m.state.LoadPrototype(code)).Value()); err != nil {
			return 0, ErrMemory // with what earlier scripts have left
		}
		m.functions[s] = function
	}
	m.current = current{Call: call, script: s, started: time.Now().Add(-call.spent), json: defaultJSON}
	check(m.pass.RawSetInt(1, lua.Number(1)))
	m.random.begin(call.Seed)
	for _, words := range [][][]byte{call.Keys, call.Args} {
		m.toLua.table(len(words), 0)
		for _, word := range words {
			m.toLua.text(string(word))
		}
	}
	check(m.state.SetContext(m.context))
	if m.Brief {
		m.timer.Reset(briefBackstop)
	} else {
		m.timer.Reset(call.Time - call.spent)
	}
	err = m.state.CallDiscard(m.entry, function)
	var failure *lua.Error
	switch errors.As(err, &failure); {
	case m.stopped != nil || err == nil:
		err = m.stopped
	case failure != nil && failure.Category() == lua.ContextError:
		err = ErrTime
	default: // the prelude catches all but a lack of heap or stack
		err, m.spent = ErrMemory, true
	}
	return time.Since(m.started), err
}

func (m *machine) reset() {
	check(m.state.RemoveContext())
	m.current = current{}
	m.toLua.reset()
	m.fromLua.reset()
	m.reply.reset()
}

var canceled = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// stop does not return. The interpreter sees its context before pcall can hand the error back.
func (m *machine) stop(f lua.Frame, why error) {
	if m.stopped == nil {
		m.stopped = why
	}
	check(m.state.SetContext(canceled))
	f.ThrowError(why)
}

// tick stops a script that is out of time.
func (m *machine) tick(f lua.Frame) {
	if took := time.Since(m.started); took > m.Time || m.Brief && took > briefTime {
		m.stop(f, ErrTime)
	} else if took > shortTime {
		m.prolong(f)
	}
}

// prolong stops a script that may not run long now.
func (m *machine) prolong(f lua.Frame) {
	if m.long || m.Patience == 0 {
		return
	}
	if m.long = m.script.take(longTime, m.Call); !m.long {
		m.stop(f, ErrBusy)
	}
}

// reserve stops a script that may not make or search something of a size.
func (m *machine) reserve(f lua.Frame, bytes float64) {
	if bytes > briefBytes {
		if m.Brief || bytes > float64(m.heapBytes) {
			m.stop(f, ErrMemory)
		}
		m.spent = true
	}
	m.tick(f)
}

// guards are what the prelude calls before a library function that could run away.
func (m *machine) guards() functions {
	return functions{
		"tick": func(f lua.Frame) lua.Outcome {
			m.tick(f)
			return f.Return()
		},
		"reserve": func(f lua.Frame) lua.Outcome {
			m.reserve(f, numberArg(f, 0))
			return f.Return()
		},
		"weigh": func(f lua.Frame) lua.Outcome {
			m.weigh(f)
			return f.Return()
		},
		"tonumber": func(f lua.Frame) lua.Outcome {
			if n, ok := toNumber(f, 0); ok && intArg(f, 1, 10) == 10 {
				return f.ReturnNumber(n)
			}
			return f.ReturnNil()
		},
		"index": func(f lua.Frame) lua.Outcome { return f.ReturnNumber(float64(int32(truncate(numberArg(f, 0))))) },
		"numbers": func(f lua.Frame) lua.Outcome {
			m.weigh(f)
			return withNumbers(f, "ff", nil)
		},
		"before_format": func(f lua.Frame) lua.Outcome {
			const fieldBytes = 512 // the longest that a number or a padding gets
			format, _ := f.CoerceString(0)
			bytes, growth := 0, 1
			if strings.Contains(format, "q") {
				growth = 4
			}
			for i := range f.ArgumentCount() {
				text, _ := f.String(i)
				bytes += fieldBytes + growth*len(text)
			}
			m.reserve(f, float64(bytes))
			var values []lua.Value
			letters, mended := conversions(format)
			if mended != nil {
				values = withArguments(f, []lua.Value{lua.String(string(mended))})
			}
			return withNumbers(f, letters, values)
		},
		"before_match": m.beforeMatch,
		"compile": func(f lua.Frame) lua.Outcome {
			source := stringArg(f, 0)
			if len(source) > MaxSourceBytes {
				return f.ReturnValues(lua.Nil(), lua.String("chunk is too long"))
			}
			const bytesPerSourceByte = 100 // so that a brief run compiles as little as SlowToLoad allows
			m.reserve(f, float64(bytesPerSourceByte*len(source)))
			if isLong([]byte(source)) {
				m.prolong(f)
			}
			code, err := compileMetered(stringArg(f, 1), source, m.heapBytes == MaxHeapBytes, m.started.Add(m.Time))
			if m.tick(f); err != nil {
				return f.ReturnValues(lua.Nil(), lua.String(err.Error()))
			}
			chunk, err := m.state.LoadPrototype(code)
			if err != nil {
				m.stop(f, ErrMemory)
			}
			return f.ReturnValues(chunk.Value())
		},
	}
}

// beforeMatch takes a subject and a pattern. Only a timer can stop a match, so one that might be long
// never runs in a brief run.
func (m *machine) beforeMatch(f lua.Frame) lua.Outcome {
	const briefComparisons = 200_000
	subject, _ := f.CoerceString(0)
	pattern, _ := f.CoerceString(1)
	n := float64(len(subject) + 1)
	comparisons, captures := float64(len(pattern)), 0.0
	if !strings.HasPrefix(pattern, "^") {
		comparisons *= n
	}
	for i := 0; i < len(pattern); i++ {
		switch pattern[i] {
		case '%':
			if i++; i < len(pattern) && (pattern[i] == 'b' || isDigit(pattern[i])) {
				comparisons *= n
			}
		case '*', '+', '-':
			comparisons *= n
		case '?':
			comparisons *= 2
		case '(':
			captures++
		}
	}
	if strings.Contains(pattern, "[") && len(pattern) > MaxSourceBytes { // a set is read whole for each character
		raise(f, "pattern is too long")
	}
	m.reserve(f, captures*n)
	if m.Brief && comparisons > briefComparisons {
		m.stop(f, ErrTime)
	} else if comparisons > float64(briefComparisons*shortTime/briefTime) {
		m.prolong(f)
	}
	return f.Return()
}

func numberArg(f lua.Frame, i int) float64 {
	n, ok := toNumber(f, i)
	if !ok {
		f.ThrowArgTypeError(i, lua.NumberKind)
	}
	return n
}

func stringArg(f lua.Frame, i int) string {
	s, ok := f.CoerceString(i)
	if !ok {
		f.ThrowArgTypeError(i, lua.StringKind)
	}
	return s
}

// intArg returns an argument that may be left out.
func intArg(f lua.Frame, i, otherwise int) int {
	if f.IsMissingOrNil(i) {
		return otherwise
	}
	return int(truncate(numberArg(f, i)))
}

// truncate is C's cast on x86-64, where Go's differs between machines.
func truncate(n float64) int64 {
	if -1<<63 <= n && n < 1<<63 {
		return int64(n)
	}
	return -1 << 63
}

// position returns "user_script:3: " for the innermost line of the script itself.
func (m *machine) position(f lua.Frame) string {
	const reach = 8 // the prelude's own frames, but for those of a nested value
	for level := 1; level <= reach; level++ {
		if where := f.Where(level); where != "" && !strings.HasPrefix(where, preludeName+":") {
			return where
		}
	}
	line, _ := m.pass.RawGetInt(1).AsNumber()
	return fmt.Sprintf("%s:%d: ", sourceName, int(line))
}

// raise does not return. See blame.
func raise(f lua.Frame, format string, args ...any) {
	f.ThrowString(preludeName + ":0: " + fmt.Sprintf(format, args...))
}
