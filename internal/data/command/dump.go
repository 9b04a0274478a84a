package command

import (
	"errors"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file turns keys into Valkey's serialized form, and back.

const (
	errBusyKey       replyError = "BUSYKEY Target key name already exists."
	errPayloadFooter replyError = "ERR DUMP payload version or checksum are wrong"
	errPayload       replyError = "ERR Bad data format"
	// ErrNotPortable is DUMP's refusal of a stream whose payload would crash some servers.
	ErrNotPortable replyError = "ERR the stream has a field or value of 16378 or 2097146 bytes, which servers serialize in conflicting ways; copy it with XRANGE, or with homestead export"
)

// rdbTypes has each kind's type.
var rdbTypes = [...]rdb.Type{stringKind: rdb.String, hashKind: rdb.Hash, setKind: rdb.Set, listKind: rdb.List, zsetKind: rdb.SortedSet, streamKind: rdb.Stream}

func dump(r *Runner, args [][]byte) error {
	o := r.open(args[1])
	if !o.exists || o.fed { // a feed is of this cluster's history, so tools that move keys leave it behind
		return r.null()
	}
	if v := o.whole(); r.refusal == nil && r.tx.Err() == nil {
		if !v.Portable() {
			return ErrNotPortable
		}
		r.value = rdb.AppendPayload(r.value[:0], &v)
		r.addBulk(r.value)
	}
	return nil
}

// whole returns all of a key's value.
func (o *object) whole() rdb.Value {
	v := rdb.Value{Type: rdbTypes[o.kind]}
	switch o.kind {
	case stringKind:
		v.Text = o.text()
		return v
	case streamKind:
		v.Stream = o.streamValue()
		return v
	}
	members, deadlines := o.gather(), map[string]int64{}
	for name, deadline := range o.deadlines {
		deadlines[string(name)] = deadline
	}
	v.Members = make([]rdb.Member, len(members))
	for i, e := range members {
		if v.Members[i].Name = e.name; o.kind == zsetKind {
			v.Members[i].Score = e.score()
		} else {
			v.Members[i].Value, v.Members[i].ExpiresAt = e.value, deadlines[string(e.name)]
		}
	}
	return v
}

// setWhole replaces a key's value with one that does not expire.
func (o *object) setWhole(v *rdb.Value) {
	switch v.Type {
	case rdb.String:
		o.setText(v.Text)
		return
	case rdb.Stream:
		o.fillStream(v.Stream)
		return
	}
	if v.FieldsExpire() {
		*v = v.Outliving(o.r.earliest())
	}
	members, scores := make([]entry, len(v.Members)), []byte(nil)
	for i, m := range v.Members {
		if members[i] = (entry{m.Name, m.Value}); v.Type == rdb.SortedSet {
			start := len(scores)
			scores = appendScore(scores, m.Score)
			members[i].value = scores[start:]
		}
	}
	if v.Type == rdb.SortedSet {
		slices.SortFunc(members, compareScored)
	}
	o.become(kind(slices.Index(rdbTypes[:], v.Type)))
	o.fill(members)
	for _, m := range v.Members {
		if m.ExpiresAt != 0 {
			o.setDeadline(m.Name, m.ExpiresAt)
		}
	}
}

func restore(r *Runner, args [][]byte) error {
	replace, unit, err := parseRestoreOptions(args[4:])
	if err != nil {
		return err
	}
	o := r.openToRemove(args[1])
	if o.exists && !replace {
		return errBusyKey
	}
	ttl, ok := parseInt(args[2])
	if !ok {
		return errNotInteger
	} else if ttl < 0 {
		return replyError("ERR Invalid TTL value, must be >= 0")
	}
	var deadline int64
	if ttl > 0 {
		if deadline, err = r.parseDeadline(args[2], unit, 1); err != nil {
			return err
		}
	}
	v, err := r.parsePayload(args[3])
	if err != nil {
		return err
	}
	if o.setWhole(&v); ttl > 0 {
		o.expireAt(deadline)
	}
	return r.ok()
}

// parseRestoreOptions checks IDLETIME and FREQ, which have no effect, as no key is ever evicted.
func parseRestoreOptions(args [][]byte) (replace bool, unit timeUnit, err error) {
	var idle, frequent bool
	for unit = milliseconds; len(args) > 0; args = args[1:] {
		switch {
		case is(args[0], "replace"):
			replace = true
		case is(args[0], "absttl"):
			unit = unixMilliseconds
		case is(args[0], "idletime") && len(args) > 1 && !frequent, is(args[0], "freq") && len(args) > 1 && !idle:
			idle, frequent, args = is(args[0], "idletime"), is(args[0], "freq"), args[1:]
			switch n, ok := parseInt(args[0]); {
			case !ok:
				return false, unit, errNotInteger
			case idle && n < 0:
				return false, unit, replyError("ERR Invalid IDLETIME value, must be >= 0")
			case frequent && (n < 0 || n > math.MaxUint8):
				return false, unit, replyError("ERR Invalid FREQ value, must be >= 0 and <= 255")
			}
		default:
			return false, unit, errSyntax
		}
	}
	return replace, unit, nil
}

// parsePayload gives up on one that expands to far more than the run may write.
func (r *Runner) parsePayload(payload []byte) (rdb.Value, error) {
	v, err := rdb.ParsePayload(payload, 2*int64(r.writeLimit))
	var lacked rdb.UnsupportedError
	switch {
	case errors.Is(err, rdb.ErrFooter):
		return v, errPayloadFooter
	case errors.Is(err, rdb.ErrTooLarge):
		r.exceed(errWriteTooLarge)
		return v, errWriteTooLarge
	case errors.As(err, &lacked):
		return v, replyError("ERR Homestead cannot store " + lacked)
	case err != nil:
		return v, errPayload
	}
	return v, nil
}

// Entries visits the keys that a partition has at some date, whatever their size. An entry is valid only during its visit.
func Entries(data *store.Bank, name []byte, nowMillis int64, visit func(*rdb.Entry) error) (err error) {
	var tx store.Tx
	var r Runner
	data.Begin(&tx, partition.Slot(name))
	r.begin(&tx, Env{Partition: name, NowMillis: nowMillis}, nil, false)
	r.stepsLeft, r.replyLimit = math.MaxInt, math.MaxInt
	for _, k := range r.partitionKeys(math.MaxInt) {
		if o := r.open(k.key); o.exists && !o.fed {
			e := rdb.Entry{Key: k.key, ExpiresAt: o.deadline, Value: o.whole()}
			if e.Value = e.Outliving(nowMillis - 1); !e.Empty() && r.refusal == nil && tx.Err() == nil {
				err = visit(&e)
			}
		}
		if r.abandonObjects(); err != nil || r.refusal != nil {
			break
		}
	}
	return errors.Join(err, r.refusal, tx.End())
}
