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
	"runtime"
	"strings"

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
	// NamesSend says that a string in its source has HS.SEND.
	NamesSend bool

	code      *lua.Prototype
	codeBytes int // of memory, which can be a hundred times the source
	overruns  overruns
}

// compile returns errors as a client sees them, code first.
func compile(source string) (_ *Script, err error) {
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
	if body, err = metered("@"+sourceName, body); err == nil {
		s.code, err = lua.Compile("@"+sourceName, body)
	}
	if err != nil {
		return nil, fmt.Errorf("ERR Error compiling script (new function): %w", err)
	}
	scale := must(lua.New(lua.Options{}))
	loaded := must(scale.LoadPrototype(s.code))
	s.codeBytes = int(must(scale.HeapBytes()))
	runtime.KeepAlive(loaded)
	s.Packed, s.NamesSend = s.pack(), namesSend(body)
	return s, nil
}

func namesSend(source string) bool {
	for source != "" {
		token := source[:tokenSize(source)]
		if source = source[len(token):]; strings.Contains(`"'[`, token[:1]) && strings.Contains(strings.ToLower(token), "hs.send") {
			return true
		}
	}
	return false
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
