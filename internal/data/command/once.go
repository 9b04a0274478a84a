package command

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A twin is the reply in the other protocol. It stays empty until the two may differ.
type twin struct {
	wanted bool
	out    []byte
	copied int // how far into the reply it has come
}

// upTo returns the twin of all of a reply so far.
func (t *twin) upTo(reply []byte) []byte { return append(t.out, reply[t.copied:]...) }

// runOnce replays the outcome that p's id has, or runs p and stores one.
func (r *Runner) runOnce(p *Program) {
	start := r.savepoint()
	digest := r.digest(p)
	stored, found := r.Store.Get(store.Outcomes, r.OutcomeKey(p.Once))
	first, ok := once.Parse(stored)
	r.Touch(stored)
	switch r.Report.Remembered = found; {
	case r.Report.Expensive:
	case !found && slices.ContainsFunc(p.Successors, r.hasOutcome):
		r.fail(start, errOvertaken)
	case !found && r.Writable:
		r.runFirst(p, start, digest)
	case !found:
		r.Report.Overdue = true
	case !ok:
		r.fail(start, engine.ErrDamaged)
	case first.Erased(r.ErasedUpTo()):
		r.out = append(r.out, once.ErasedReply...)
	case first.Digest^digest > sealMask:
		r.fail(start, errOnceMismatch)
	case first.Digest != digest && !p.opens(first.Digest^digest):
		r.fail(start, errSealed)
	case p.RESP3 && len(first.RESP3) > 0:
		r.out = append(r.out, first.RESP3...)
	default:
		r.out = append(r.out, first.RESP2...)
	}
}

func (r *Runner) hasOutcome(id []byte) bool {
	_, found := r.Store.Get(store.Outcomes, r.OutcomeKey(id))
	return found
}

// runFirst runs p and stores its outcome. A repeat may come over the other protocol, so the one
// run builds both replies. A second run could not be trusted to do the same: see sampleBucket.
func (r *Runner) runFirst(p *Program, start savepoint, digest uint64) {
	r.twin, r.remembering = twin{wanted: true, copied: start.out}, true
	if r.runProgram(p); r.loader.Lapsed {
		return
	} else if r.undeclared {
		seal, _ := p.seal()
		digest ^= seal
	}
	first := once.Outcome{Digest: digest, Deadline: once.Deadline(r.ErasedUpTo(), r.Latest())}
	if r.lacksRoomForOutcome(len(r.out) - start.out) {
		r.fail(start, r.ErrFull())
		return
	}
	r.Report.Remembered = true
	if first.RESP2 = r.out[start.out:]; len(r.twin.out) > 0 {
		first.RESP3 = r.twin.upTo(r.out)
	}
	if p.RESP3 && len(first.RESP3) > 0 {
		first.RESP2, first.RESP3 = first.RESP3, first.RESP2
	}
	r.ValueBuffer = first.Append(r.ValueBuffer[:0])
	r.Put(store.Outcomes, r.OutcomeKey(p.Once), r.ValueBuffer)

	if r.Refusal != nil { // a refusal is an outcome too
		r.fail(start, r.Refusal)
		first.RESP2, first.RESP3 = r.out[start.out:], nil
		r.Store.Put(store.Outcomes, r.OutcomeKey(p.Once), first.Append(nil))
	}
}

// A user's patterns are checked against the keys that a request declares. A reply that rests on others is sealed:
// the low bits of its digest say whose it is, and no other user with patterns gets it.
const (
	sealMask = 1<<24 - 1

	errSealed engine.Error = "NOPERM These commands have already run under this ONCE id, for another user, and used keys that they do not declare"
)

// IsSealed reports whether a reply stands in the place of one that is another user's.
func IsSealed(reply []byte) bool { return string(reply) == "-"+string(errSealed)+"\r\n" }

// seal returns that of the program's user, and whether they have patterns.
func (p *Program) seal() (seal uint64, limited bool) {
	name, limited := p.user()
	return xxhash.Sum64(name)&sealMask | 1, limited
}

// user returns the name that a script or a scan carries, if any does. See KeyPatterns.Of.
func (p *Program) user() (name []byte, limited bool) {
	for _, args := range p.Commands {
		for i, word := range args {
			if !namesUser(args, i) {
				continue
			} else if _, patterns := cutPatterns(word); len(patterns) > 0 {
				return patterns[len(patterns)-1], true
			} else if signed, _ := cutSignature(word); signed != nil {
				name = signed
			}
		}
	}
	return name, false
}

func (p *Program) opens(seal uint64) bool {
	own, limited := p.seal()
	return own == seal || !limited
}

// digest identifies p's commands, whatever the case of their names.
func (r *Runner) digest(p *Program) uint64 {
	const copiedBytes = 128 // a longer word is hashed where it lies
	var d xxhash.Digest
	d.Reset()
	b := r.ValueBuffer[:0]
	for _, args := range p.Commands {
		b = binary.AppendUvarint(b, uint64(len(args)))
		for i := range args {
			arg := AsSent(args, i) // a repeat is one even if its user's patterns have changed
			if b = binary.AppendUvarint(b, uint64(len(arg))); i > 0 && len(arg) > copiedBytes {
				_, _ = d.Write(b) // never fails
				_, _ = d.Write(arg)
				b = b[:0]
				continue
			}
			b = append(b, arg...)
			for j := len(b) - len(arg); i == 0 && j < len(b); j++ {
				b[j] |= 'a' - 'A'
			}
		}
	}
	r.ValueBuffer = b
	_, _ = d.Write(b)
	return d.Sum64()
}
