package command

import (
	"errors"
	"math"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file turns keys into Valkey's serialized form, and back.

const (
	errBusyKey       engine.Error = "BUSYKEY Target key name already exists."
	errPayloadFooter engine.Error = "ERR DUMP payload version or checksum are wrong"
	errPayload       engine.Error = "ERR Bad data format"
	// ErrNotPortable is DUMP's refusal of a stream whose payload would crash some servers.
	ErrNotPortable engine.Error = "ERR the stream has a field or value of 16378 or 2097146 bytes, which servers serialize in conflicting ways; copy it with XRANGE, or with homestead export"
)

func dump(r *Runner, args [][]byte) error {
	o := r.Open(args[1])
	if !o.Exists || o.Fed { // a feed is of this cluster's history, so tools that move keys leave it behind
		return r.null()
	}
	if v := o.Whole(); r.Refusal == nil && r.Store.Err() == nil {
		if !v.Portable() {
			return ErrNotPortable
		}
		r.ValueBuffer = rdb.AppendPayload(r.ValueBuffer[:0], &v)
		r.addBulk(r.ValueBuffer)
	}
	return nil
}

func restore(r *Runner, args [][]byte) error {
	replace, unit, err := parseRestoreOptions(args[4:])
	if err != nil {
		return err
	}
	o := r.OpenToRemove(args[1])
	if o.Exists && !replace {
		return errBusyKey
	}
	ttl, ok := engine.ParseInt(args[2])
	if !ok {
		return errNotInteger
	} else if ttl < 0 {
		return engine.Error("ERR Invalid TTL value, must be >= 0")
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
	if o.SetWhole(&v); ttl > 0 {
		o.ExpireAt(deadline)
	}
	return r.ok()
}

// parseRestoreOptions checks IDLETIME and FREQ, which have no effect, as no key is ever evicted.
func parseRestoreOptions(args [][]byte) (replace bool, unit timeUnit, err error) {
	var idle, frequent bool
	for unit = milliseconds; len(args) > 0; args = args[1:] {
		switch {
		case engine.Is(args[0], "replace"):
			replace = true
		case engine.Is(args[0], "absttl"):
			unit = unixMilliseconds
		case engine.Is(args[0], "idletime") && len(args) > 1 && !frequent, engine.Is(args[0], "freq") && len(args) > 1 && !idle:
			idle, frequent, args = engine.Is(args[0], "idletime"), engine.Is(args[0], "freq"), args[1:]
			switch n, ok := engine.ParseInt(args[0]); {
			case !ok:
				return false, unit, errNotInteger
			case idle && n < 0:
				return false, unit, engine.Error("ERR Invalid IDLETIME value, must be >= 0")
			case frequent && (n < 0 || n > math.MaxUint8):
				return false, unit, engine.Error("ERR Invalid FREQ value, must be >= 0 and <= 255")
			}
		default:
			return false, unit, errSyntax
		}
	}
	return replace, unit, nil
}

// parsePayload gives up on one that expands to far more than the run may write.
func (r *Runner) parsePayload(payload []byte) (rdb.Value, error) {
	v, err := rdb.ParsePayload(payload, 2*int64(r.WriteLimit))
	var lacked rdb.UnsupportedError
	switch {
	case errors.Is(err, rdb.ErrFooter):
		return v, errPayloadFooter
	case errors.Is(err, rdb.ErrTooLarge):
		r.Exceed(engine.ErrWriteTooLarge)
		return v, engine.ErrWriteTooLarge
	case errors.As(err, &lacked):
		return v, engine.Error("ERR Homestead cannot store " + lacked)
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
	r.begin(&tx, engine.Env{Partition: name, NowMillis: nowMillis}, nil, false)
	r.StepsLeft, r.ReplyLimit = math.MaxInt, math.MaxInt
	for _, k := range r.PartitionKeys(math.MaxInt) {
		if o := r.Open(k.Key); o.Exists && !o.Fed {
			e := rdb.Entry{Key: k.Key, ExpiresAt: o.Deadline, Value: o.Whole()}
			if e.Value = e.Outliving(nowMillis - 1); !e.Empty() && r.Refusal == nil && tx.Err() == nil {
				err = visit(&e)
			}
		}
		if r.AbandonObjects(); err != nil || r.Refusal != nil {
			break
		}
	}
	return errors.Join(err, r.Refusal, tx.End())
}
