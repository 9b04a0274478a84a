package command

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/storage/store"
)

// An outcome is what a ONCE id stands for. It is stored as the digest, the
// deadline in minutes, the length of the RESP2 reply, that reply, and the RESP3
// reply if it differs.
type outcome struct {
	digest       uint64
	deadline     int64 // Unix milliseconds
	resp2, resp3 []byte
}

const millisPerMinute = int64(time.Minute / time.Millisecond)

func (o *outcome) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, o.digest)
	b = binary.AppendUvarint(b, uint64(o.deadline/millisPerMinute))
	return append(appendField(b, o.resp2), o.resp3...)
}

func parseOutcome(b []byte) (o outcome, ok bool) {
	if len(b) < 8 {
		return o, false
	}
	o.digest = binary.LittleEndian.Uint64(b)
	minutes, b := cutUvarint(b[8:])
	o.deadline = int64(minutes) * millisPerMinute
	o.resp2, o.resp3 = cutField(b)
	return o, len(o.resp2) > 0
}

// outcomeKey is valid until the next use of r.key.
func (r *Runner) outcomeKey(id []byte) []byte {
	r.key = append(appendField(r.key[:0], r.env.Partition), id...)
	return r.key
}

// runOnce replays the outcome that p's id has, or runs p and stores one.
func (r *Runner) runOnce(p *Program) {
	start := r.savepoint()
	digest := r.digest(p)
	stored, found := r.tx.Get(store.Outcomes, r.outcomeKey(p.Once))
	first, ok := parseOutcome(stored)
	r.touch(stored)
	switch r.report.Remembered = found; {
	case r.report.Dear:
	case !found && r.writable:
		r.runFirst(p, start, digest)
	case !found:
		r.report.Overdue = true
	case !ok:
		r.fail(start, errDamaged)
	case first.digest != digest:
		r.fail(start, errOnceMismatch)
	case p.RESP3 && len(first.resp3) > 0:
		r.out = append(r.out, first.resp3...)
	default:
		r.out = append(r.out, first.resp2...)
	}
}

// runFirst runs p and stores its outcome. A repeat may come over the other
// protocol, and one reply cannot be derived from the other without knowing the
// commands. So in the rare case that they differ, p is undone and run again,
// with the same draws, to get the second reply. Both runs count as its work.
func (r *Runner) runFirst(p *Program, start savepoint, digest uint64) {
	first := outcome{digest: digest, deadline: r.latest() + outcomeRetention.Milliseconds()}
	r.runProgram(p)
	if r.lacksRoomForOutcome(len(r.out) - start.out) {
		r.fail(start, r.errFull())
		return
	}
	r.report.Remembered = true
	end := len(r.out)
	if r.shaped && r.refusal == nil {
		r.undo(start)
		r.draws, r.resp3 = 0, !r.resp3
		r.runProgram(p)
	}
	first.resp2, first.resp3 = r.out[start.out:end], r.out[end:]
	if p.RESP3 && len(first.resp3) > 0 {
		first.resp2, first.resp3 = first.resp3, first.resp2
	}
	r.out = r.out[:end]
	r.value = first.append(r.value[:0])
	r.put(store.Outcomes, r.outcomeKey(p.Once), r.value)

	if r.refusal != nil { // a refusal is an outcome too
		r.fail(start, r.refusal)
		first.resp2, first.resp3 = r.out[start.out:], nil
		r.tx.Put(store.Outcomes, r.outcomeKey(p.Once), first.append(nil))
	}
}

// digest identifies p's commands, whatever the case of their names.
func (r *Runner) digest(p *Program) uint64 {
	b := r.value[:0]
	for _, args := range p.Commands {
		b = binary.AppendUvarint(b, uint64(len(args)))
		for i, arg := range args {
			b = appendField(b, arg)
			for j := len(b) - len(arg); i == 0 && j < len(b); j++ {
				b[j] |= 'a' - 'A'
			}
		}
	}
	r.value = b
	return xxhash.Sum64(b)
}

func (r *Runner) forgetOutcome(id []byte) {
	stored, _ := r.load(store.Outcomes, r.outcomeKey(id))
	if o, ok := parseOutcome(stored); ok && o.deadline < r.earliest() && r.writable {
		r.delete(store.Outcomes, r.key)
	}
}
