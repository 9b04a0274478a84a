// Package script runs Lua 5.1 scripts as Valkey does, within bounds of time and memory.
//
// It knows nothing of the store: a Host runs the commands that a script calls. A script sees
// only read-only libraries, so one interpreter can serve any number of scripts and users in turn.
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	lua "github.com/mmcdole/lunar"
)

// MaxSourceBytes bounds a script. It travels with each call.
const MaxSourceBytes = 256 << 10

// sourceName is what errors call a script. Applications match on it.
const sourceName = "user_script"

// A Script is a compiled source. It is immutable.
type Script struct {
	Source []byte
	// Packed is what a call carries in its place.
	Packed []byte
	// SHA is the source's SHA-1 in lower-case hex.
	SHA string
	// NoWrites says that its first line has that flag.
	NoWrites bool
	// NamesSend says that a string in its source has HS.SEND, and NamesErase likewise.
	NamesSend, NamesErase bool

	code      *lua.Prototype
	codeBytes int // of memory, which can be a hundred times the source
	overruns  overruns
}

// compileBy returns errors as a client sees them, code first.
func compileBy(source string, deadline time.Time) (_ *Script, err error) {
	defer func() {
		if fault := recover(); fault != nil {
			err = errFault(fault)
		}
	}()
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("ERR script exceeds the limit of %d KiB", MaxSourceBytes>>10)
	}
	s := &Script{Source: []byte(source), SHA: sha1Hex(source)}
	body, err := s.cutShebang(source)
	if err != nil {
		return nil, err
	}
	if s.code, err = compileMetered("@"+sourceName, body, false, deadline); errors.Is(err, ErrTime) {
		return nil, ErrTime
	} else if err != nil {
		return nil, fmt.Errorf("ERR Error compiling script (new function): %w", err)
	}
	scale := must(lua.New(lua.Options{}))
	loaded := must(scale.LoadPrototype(s.code))
	s.codeBytes = int(must(scale.HeapBytes()))
	runtime.KeepAlive(loaded)
	s.Packed, s.NamesSend, s.NamesErase = s.pack(), names(body, "hs.send"), names(body, "hs.erase")
	return s, nil
}

// largeCode returns the script as it is to run in the large heap. That is too rare to be worth keeping.
func (s *Script) largeCode(deadline time.Time) *lua.Prototype {
	body, _ := new(Script).cutShebang(string(s.Source))
	if code, err := compileMetered("@"+sourceName, body, true, deadline); err == nil {
		return code
	}
	return s.code // its further checks have taken it past a limit of the compiler's
}

// compileMetered fails with ErrTime after a deadline. The compiler's time grows with the square of a chain of jumps.
func compileMetered(name, source string, large bool, deadline time.Time) (*lua.Prototype, error) {
	const maxGotos = 4096 // which it resolves in one go
	if strings.HasPrefix(source, "\x1b") {
		return nil, errors.New("binary chunks are not allowed")
	} else if countTokens(source, func(token string) bool { return token == "goto" }) > maxGotos {
		return nil, fmt.Errorf("more than %d gotos", maxGotos)
	}
	state := must(lua.New(lua.Options{}))
	function, err := state.Load(name, timedReader{strings.NewReader(source), deadline})
	if err == nil {
		function, err = state.Load(name, timedReader{strings.NewReader(metered(source, large)), deadline})
	}
	if err != nil {
		return nil, err
	}
	return function.Prototype(), nil
}

// A timedReader gives the compiler a little at a time.
type timedReader struct {
	source   io.Reader
	deadline time.Time
}

func (r timedReader) Read(b []byte) (int, error) {
	const stepBytes = 256
	if time.Now().After(r.deadline) {
		return 0, ErrTime
	}
	return r.source.Read(b[:min(len(b), stepBytes)])
}

func names(body string, command string) bool {
	return countTokens(body, func(token string) bool {
		return strings.Contains(`"'[`, token[:1]) && strings.Contains(strings.ToLower(token), command)
	}) > 0
}

// cutShebang reads a first line such as "#!lua flags=no-writes", and leaves it empty.
func (s *Script) cutShebang(source string) (body string, err error) {
	if !strings.HasPrefix(source, "#!") {
		return source, nil
	}
	end := strings.IndexByte(source, '\n')
	if end < 0 {
		return "", errors.New("ERR Invalid script shebang")
	}
	words := strings.Fields(source[:end])
	if engine := words[0][2:]; !strings.EqualFold(engine, "lua") {
		return "", fmt.Errorf("ERR Could not find scripting engine '%.128s'", engine)
	}
	for _, option := range words[1:] {
		flags, ok := strings.CutPrefix(option, "flags=")
		if !ok {
			return "", fmt.Errorf("ERR Unknown lua shebang option: %.128s", option)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				s.NoWrites = true
			case "", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return "", fmt.Errorf("ERR Unexpected flag in script shebang: %.128s", flag)
			}
		}
	}
	return source[end:], nil
}

func sha1Hex(text string) string {
	sum := sha1.Sum([]byte(text))
	return hex.EncodeToString(sum[:])
}
