package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/script"
)

// KeyPatterns are the globs that a user's keys must match. Nil allows every key.
type KeyPatterns [][]byte

const (
	errScanOutsidePatterns engine.Error = "NOPERM This user is held to patterns of keys, so a scan needs MATCH with one of them, or with a longer prefix"
	errAllKeys             engine.Error = "NOPERM This user is held to patterns of keys, and this would count all keys"
	errMovesOthers         engine.Error = "NOPERM This user is held to patterns of keys, and HS.MOVE moves all of a partition's"
	errWholePartition      engine.Error = "NOPERM This user is held to patterns of keys, and HS.ERASE deletes all of a partition's"
)

// Allow reports whether a key matches. The streams of feeds and of failed sends tell of other keys,
// so a pattern must spell out their prefix: a wildcard does not reach them by accident.
func (p KeyPatterns) Allow(key []byte) bool {
	var prefix []byte
	if bytes.HasPrefix(key, []byte("feed:{")) || bytes.HasPrefix(key, []byte(event.ErrorsKey)) {
		prefix = key[:bytes.IndexByte(key, ':')+1]
	}
	return p == nil || len(key) <= engine.MaxKeyBytes && slices.ContainsFunc(p, func(pattern []byte) bool {
		return bytes.HasPrefix(pattern, prefix) && glob.Match(pattern, key)
	})
}

// Cover reports whether every key that a glob matches is sure to match one of the patterns.
func (p KeyPatterns) Cover(glob []byte) bool {
	return p == nil || slices.ContainsFunc(p, func(pattern []byte) bool {
		prefix, open := bytes.CutSuffix(pattern, []byte("*"))
		return bytes.Equal(pattern, glob) || open && !bytes.ContainsAny(prefix, `*?[\`) && bytes.HasPrefix(glob, prefix)
	})
}

// CheckCount returns the error, if any, for a count of all keys.
func (p KeyPatterns) CheckCount() error {
	if p.Cover([]byte("*")) {
		return nil
	}
	return errAllKeys
}

// holdPartitionOf reports whether the patterns match every key of a key's partition, as *{ann}* and ann do.
func (p KeyPatterns) holdPartitionOf(key []byte) bool {
	tag := slices.Concat([]byte("{"), partition.Of(key), []byte("}"))
	return p.Allow(partition.Of(key)) && slices.ContainsFunc(p, func(pattern []byte) bool {
		return bytes.HasPrefix(pattern, []byte("*")) && bytes.HasSuffix(pattern, []byte("*")) && glob.Match(pattern, tag)
	})
}

// BindScan makes a scan of keys, which has passed Check, leave out those that Allow does not. It leaves any other command as it is.
func (p KeyPatterns) BindScan(args [][]byte) {
	for i := range args {
		if isScanPattern(args, i) {
			args[i] = p.Bind(args[i])
		}
	}
}

func isScanPattern(args [][]byte, i int) bool {
	return i > 2 && engine.Is(args[i-1], "match") && (i%2 == 1 && engine.Is(args[0], "scan") || i%2 == 0 && engine.Is(args[0], "hs.scan"))
}

// nameMark begins a pattern that matches nothing.
const nameMark = "[]"

// Of adds the name of the patterns' user, by which a stored reply is known to be theirs.
func (p KeyPatterns) Of(user string) KeyPatterns {
	if p == nil {
		return nil
	}
	return append(slices.Clip(p), []byte(nameMark+user))
}

// signedMark begins a script's source or a scan's pattern whose user has no patterns, if their name comes before it.
const signedMark = "\x00user"

// Sign is Of and Bind for such a user, who may have patterns by the time of a repeat. It changes only scripts and scans.
func Sign(user string, args [][]byte) {
	for i := range args {
		if namesUser(args, i) {
			args[i] = append(layout.AppendField([]byte(signedMark), []byte(nameMark+user)), args[i]...)
		}
	}
}

// namesUser reports whether a word of a command may be bound or signed.
func namesUser(args [][]byte, i int) bool {
	return i == 1 && (engine.Is(args[0], "eval") || engine.Is(args[0], "eval_ro")) || isScanPattern(args, i)
}

func cutSignature(word []byte) (name, rest []byte) {
	rest, signed := bytes.CutPrefix(word, []byte(signedMark))
	if length, size := binary.Uvarint(rest); !signed || size <= 0 || length > uint64(len(rest)-size) {
		return nil, word
	}
	return layout.CutField(rest)
}

// Check returns the error for a command of the right arity that reaches beyond the patterns. It cannot
// know which keys a script will use: see Bind.
func (p KeyPatterns) Check(spec *Spec, args [][]byte) error {
	switch spec.Name {
	case "hs.do": // whose key only names a partition
		return nil
	case EraseName:
		return errWholePartition
	case "dbsize":
		return p.CheckCount()
	case "hs.move":
		if !p.holdPartitionOf(args[1]) {
			return errMovesOthers
		}
	case "scan", "hs.scan":
		options, err := parseScanOptions(args[-spec.Arity:], layout.NoKind)
		if err == nil && (!options.patterned || options.allowed != nil || !p.Cover(options.pattern)) {
			return errScanOutsidePatterns
		}
		return err
	}
	for _, key := range spec.Keys(args, make([][]byte, 0, 4)) {
		if !p.Allow(key) {
			return engine.Error("NOPERM No permissions to access the key '" + engine.Quote(key) + "'")
		}
	}
	return nil
}

// boundMark begins a script's source that has patterns before it. No Lua begins so.
const boundMark = "\x00keys"

// Bind returns a script's source in a form that holds the script to the patterns. As a part of
// the command, they go wherever it does: to a far home, or into an outbox.
func (p KeyPatterns) Bind(source []byte) []byte {
	if p == nil {
		return source
	}
	bound := []byte(boundMark)
	for _, pattern := range p {
		bound = append(binary.AppendUvarint(bound, uint64(len(pattern))), pattern...)
	}
	return append(append(bound, 0), source...)
}

// Unbind undoes Bind, and unpacks the source. It leaves any other word as it is.
func Unbind(word []byte) (source []byte, _ KeyPatterns) {
	word, patterns := cutPatterns(word)
	return script.Unpack(word), patterns
}

func cutPatterns(word []byte) ([]byte, KeyPatterns) {
	_, word = cutSignature(word)
	rest, bound := bytes.CutPrefix(word, []byte(boundMark))
	for patterns := (KeyPatterns{}); bound; {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)-size) {
			break
		} else if rest = rest[size:]; length == 0 {
			return rest, patterns
		}
		patterns, rest = append(patterns, rest[:length]), rest[length:]
	}
	return word, nil
}

// AsSent returns a word of a command as its client gave it. A packed script begins as a bound one does.
func AsSent(args [][]byte, i int) []byte {
	word := args[i]
	if len(word) > 0 && word[0] == boundMark[0] && (i == 1 || i == 2 && IsSend(args)) && (engine.Is(args[i-1], "eval") || engine.Is(args[i-1], "eval_ro")) {
		word, _ = Unbind(word)
	} else if isScanPattern(args, i) {
		word, _ = cutPatterns(word)
	}
	return word
}

// admit checks a command that a script calls. It returns its words, with the patterns bound to any script that it sends.
func (p KeyPatterns) admit(spec *Spec, words [][]byte) ([][]byte, error) {
	if spec.Name != SendName {
		err := p.Check(spec, words)
		p.BindScan(words)
		return words, err
	} else if _, err := Receiver(words[1:]); err != nil {
		return words, err
	}
	if spec = Lookup(words[1]); spec.Flags&Scripted != 0 {
		words = slices.Clone(words)
		words[2] = p.Bind(words[2])
	}
	return words, p.Check(spec, words[1:])
}
