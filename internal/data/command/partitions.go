package command

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file has the commands on a whole partition: HS.SCAN and HS.ERASE.

// scanPartition is HS.SCAN. Its cursor is the part of a key's hash that is not the partition's.
func scanPartition(r *Runner, args [][]byte) error {
	cursor, err := parseCursor(args[2])
	if err != nil || cursor >= groupHashes {
		return errCursor
	}
	first := uint64(groupOf(r.env.Partition))
	s := survey{hash: first + cursor, tagEnd: first + groupHashes, bytesLeft: maxScanBytes}
	if s.scanOptions, err = parseScanOptions(args[3:], noKind); err != nil || !r.mayScan() {
		return err
	}
	r.undeclared = true
	start, end, found := len(r.out), s.visitTiers(r, r.tx), 0
	for _, v := range s.visits {
		if v.hash < end && r.env.holds(v.key) && s.wants(r, &v) && (v.nextDeadline() == 0 || r.versionOf(v.key) != 0) {
			r.addBulk(v.key)
			found++
		}
	}
	r.finishScan(start, 2, end%groupHashes, found)
	return nil
}

// mayScan ends a brief run, as a scan needs the disk.
func (r *Runner) mayScan() bool {
	if r.env.Brevity.bounds() {
		r.exceed(errTooManySteps)
	}
	return r.step()
}

// A storedKey is a user's, with the space that has it.
type storedKey struct {
	key   []byte
	space store.Space
}

// partitionKeys returns the keys of the program's partition, overdue ones included. It stops with the first
// whose name takes it over a size, in which each counts for keyCostBytes more.
func (r *Runner) partitionKeys(mostBytes int) []storedKey {
	return r.matchingKeys([]byte("*"), mostBytes)
}

// matchingKeys is partitionKeys for those that match a pattern.
func (r *Runner) matchingKeys(pattern []byte, mostBytes int) (keys []storedKey) {
	if !r.mayScan() {
		return nil
	}
	visitor := func(space store.Space) func(storeKey, _ []byte) bool {
		return func(storeKey, _ []byte) bool {
			if key := storeKey[hashBytes:]; mostBytes >= 0 && bytes.Equal(partition.Of(key), r.env.Partition) && Matches(pattern, key) {
				keys, mostBytes = append(keys, storedKey{key, space}), mostBytes-keyCostBytes-len(key)
			}
			return mostBytes >= 0
		}
	}
	first := uint64(groupOf(r.env.Partition))
	r.tx.Scan(store.Records, hashBound(first), hashBound(first+groupHashes), visitor(store.Records))
	r.tx.ScanHistory(hashBound(first), hashBound(first+groupHashes), visitor(store.History))
	return keys
}

// One write erases about 10,000 keys.
const keyCostBytes, erasedBytes = 384, 4 << 20

const incompleteCode = "INCOMPLETE"

const errErasesPart replyError = "ERR the partition has too many keys to erase inside a transaction; send HS.ERASE by itself"

const errErasedTooOften replyError = "ERR the partition has been erased too often; wait a minute, or use DEL"

const errKeepsReply replyError = "ERR under a ONCE id, only HS.REQUIRE and HS.SEND may come before HS.ERASE, as the stored reply outlasts the erasure; " +
	"read the keys first, in a request of their own"

// erase is HS.ERASE. Beside deleting the keys, it leaves two things. A marker among the partition's outcomes voids
// their replies, and has each replica purge its disk. A tombstone stays for good, so that no restore undoes it.
func erase(r *Runner, _ [][]byte) error {
	if len(r.env.Partition) > MaxKeyBytes && !r.restoring { // v0.7.0 took such names
		return errKeyTooLong
	} else if r.remembering && r.mayHaveRead {
		r.refuse(errKeepsReply)
		return r.refusal
	}
	marker, ok := once.Marker(r.erasedUpTo(), r.latest())
	if !ok {
		return errErasedTooOften
	}
	keys, removed, cost := r.partitionKeys(erasedBytes), 0, 0
	for _, k := range keys {
		cost += keyCostBytes + len(k.key)
		if k.space == store.History { // which has neither a deadline nor members, and so need not be read
			o := object{r: r, key: k.key, exists: true, space: k.space, storeKey: AppendRecordKey(nil, k.key)}
			o.remove()
			removed++
		} else if o := r.openToRemove(k.key); o.exists && !o.fed {
			o.remove()
			removed++
		}
		r.closeObjects()
	}
	r.dropLoading()
	r.logErasure()
	r.put(store.Outcomes, r.outcomeKey(nil), marker.Append(nil))
	// It follows the last erasure and all writes so far, whatever the clocks of the homes that made those.
	at, clock := r.tombstone()
	at, clock = max(r.latest(), at+1, min(r.env.HorizonMillis, r.latest()+skewMillis)), max(r.latest(), clock)
	dates := binary.AppendUvarint(nil, uint64(at))
	if clock < at && r.env.Format >= erasureClockSince {
		dates = binary.AppendUvarint(dates, uint64(at-clock))
	}
	r.put(store.Members, appendTombstoneKey(nil, r.env.Partition), dates)
	r.purgeSenders(at)
	switch {
	case cost <= erasedBytes:
		r.report.Fence = 0
		return r.count(removed)
	case !r.alone:
		return errErasesPart
	}
	// Returning this error would undo the work.
	r.out = resp.AppendError(r.out, incompleteCode+" "+strconv.Itoa(removed)+" keys were erased, and more may remain; send HS.ERASE again")
	return nil
}

// erasedUpTo returns the latest deadline that an erased outcome of the partition may have, or zero.
func (r *Runner) erasedUpTo() int64 {
	stored, _ := r.tx.Get(store.Outcomes, r.outcomeKey(nil))
	marker, _ := once.Parse(stored)
	return marker.Deadline
}

// appendTombstoneKey appends what is a key in the index of expiring keys, with a deadline after every real one.
func appendTombstoneKey(b, name []byte) []byte {
	return append(append(b, store.TombstonePrefix...), name...)
}

// erasedAt returns the Unix millisecond of the partition's last erasure, or zero.
func (r *Runner) erasedAt() int64 {
	at, _ := r.tombstone()
	return at
}

// erasureClockSince is the format from which a tombstone's date may be followed by how far it is ahead of its home's clock.
const erasureClockSince wire.Version = 8

// tombstone returns that date, and the latest that a home's clock has shown at an erasure of the partition.
func (r *Runner) tombstone() (atMillis, clockMillis int64) {
	stored, _ := r.tx.Get(store.Members, appendTombstoneKey(nil, r.env.Partition))
	at, size := binary.Uvarint(stored)
	ahead, _ := binary.Uvarint(stored[max(size, 0):])
	return int64(at), int64(at - ahead)
}

// Erasure reports whether something that is stored is a tombstone: the note that a partition was last erased at some time.
func Erasure(_ topology.Slot, space store.Space, key, value []byte) (name []byte, atMillis int64, ok bool) {
	if name, ok = bytes.CutPrefix(key, []byte(store.TombstonePrefix)); !ok || space != store.Members || len(partition.Of(name)) < len(name) {
		return nil, 0, false
	}
	at, size := binary.Uvarint(value)
	return name, int64(at), size > 0
}
