// Package session issues and checks the tokens that carry a session from one
// connection or region to another.
//
// A token lists what its session has seen of each shard, most recent first. A
// replica answers the session once it has applied that much. No replica serves
// data older than the staleness bound, so an entry is needed only for that
// long. Its age is measured by the process that stamped it, on that process's
// monotonic clock; clocks of different machines are never compared for that.
//
// A token also has the date on which its session began, so that a shard which has
// lost data since can refuse it, whether or not it still lists that shard.
package session

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// MaxTokenBytes bounds a token's length. A cookie holds four times as much.
	MaxTokenBytes = 1024

	// A token is the base64url of: version, date, entries, MAC of those.
	version         = 1
	macBytes        = 8
	maxRawBytes     = MaxTokenBytes / 4 * 3
	maxEntriesBytes = maxRawBytes - 1 - dateEntryBytes - macBytes

	// lifetime is the 2 s staleness bound, with a margin for clocks' rates.
	lifetime = 3 * time.Second
)

var encoding = base64.RawURLEncoding.Strict()

// The reasons for which a token is rejected.
var (
	ErrMalformed = errors.New("the session token is malformed")
	ErrVersion   = errors.New("the session token is corrupt, or from a newer version")
	ErrForged    = errors.New("the session token is corrupt, forged or from another cluster")
	// ErrUnfounded is no verdict on the token.
	ErrUnfounded = errors.New("the process has yet to hear which founding the cluster is of")
)

// An Issuer signs and checks one cluster's tokens. It is safe for concurrent
// use.
type Issuer struct {
	cluster Cluster
	key     atomic.Pointer[key]
	process processID
	uptime  func() time.Duration
}

// A Cluster is what an issuer knows of its own. Any goroutine may call the functions.
type Cluster struct {
	ID  string
	Key []byte
	// Founding returns zero until the process has heard of one.
	Founding func() founding.ID
	// Date counts from 1970, and is zero while it is unknown. A session that was dated too late would outlive its writes.
	Date func() time.Duration
}

type key struct {
	founding founding.ID
	k0, k1   uint64
}

// NewIssuer returns an issuer whose tokens are good wherever the key, the cluster's ID and its founding are the same.
func NewIssuer(cluster Cluster) (*Issuer, error) {
	if len(cluster.Key) == 0 {
		return nil, errors.New("session tokens need a key")
	}
	start := time.Now()
	issuer := &Issuer{cluster: cluster, uptime: func() time.Duration { return time.Since(start) }}
	_, _ = rand.Read(issuer.process[:]) // never fails
	return issuer, issuer.derive(0)
}

// derive leaves out a founding from before format 6, as tokens that were issued then must go on passing.
func (i *Issuer) derive(of founding.ID) error {
	purpose := "homestead session token"
	if of.Format() >= 6 {
		purpose += " of founding " + of.String()
	}
	derived, err := hkdf.Key(sha256.New, i.cluster.Key, []byte(i.cluster.ID), purpose, 16)
	if err == nil {
		i.key.Store(&key{of, binary.LittleEndian.Uint64(derived), binary.LittleEndian.Uint64(derived[8:])})
	}
	return err
}

// sign needs the founding to be known, as it is once any call has been answered.
func (i *Issuer) sign(data []byte) uint64 {
	if of := i.cluster.Founding(); of != i.key.Load().founding {
		_ = i.derive(of) // which has worked before, with the same key
	}
	k := i.key.Load()
	return siphash.Hash(k.k0, k.k1, data)
}

// A Session is an opened token, ready for one call on one shard. The zero value
// can be opened, and opening it again reuses its memory.
type Session struct {
	// After is what the session has seen of the shard, and Marks say in which history.
	After lane.Vector
	Marks lane.TenureIDs
	// Strong says that the token has overflowed and After may fall short, so
	// only the home can answer a read.
	Strong bool

	begun   lane.Date
	fresh   bool // it had no token, and so has seen nothing
	shard   topology.Shard
	entries []byte // within raw
	raw     []byte
	token   []byte // as it was given, or nil if it is out of date
	scratch []byte
}

// Cursor returns After with its Marks, and when the session began.
func (s *Session) Cursor() lane.Cursor {
	seen := lane.Cursor{Positions: s.After, Marks: s.Marks}
	if !s.fresh {
		seen.Begun = s.begun
	}
	return seen
}

// Target returns the shard that the session was opened for.
func (s *Session) Target() topology.Target { return s.shard.Target() }

// Open checks a token and looks the shard up in it. An empty token starts a
// session. The session refers to the token's memory until it is copied.
func (i *Issuer) Open(s *Session, token []byte, shard topology.Shard) error {
	s.After, s.Marks, s.Strong, s.shard, s.entries, s.token = lane.Vector{}, lane.TenureIDs{}, false, shard, nil, nil
	if s.fresh = len(token) == 0; s.fresh {
		s.begun = max(unknownDate, lane.Date(i.cluster.Date().Milliseconds()))
		return nil
	}
	if i.cluster.Founding() == 0 {
		return ErrUnfounded
	}
	if err := i.verify(s, token); err != nil {
		return err
	}
	own, overflowed, ok := find(s.entries, shard)
	if !ok {
		return ErrMalformed
	}
	s.token = token
	if overflowed { // costly enough to be worth a look at the clock
		if live := i.dropExpired(s.entries, i.now()); len(live) < len(s.entries) {
			s.entries, s.token = live, nil
			own, overflowed, _ = find(live, shard)
		}
	}
	if own != nil && !own.read(&s.After, &s.Marks) {
		return ErrMalformed
	}
	s.Strong = overflowed && (own == nil || own.partial())
	return nil
}

func (i *Issuer) verify(s *Session, token []byte) (err error) {
	if len(token) > MaxTokenBytes {
		return ErrMalformed
	}
	s.raw, err = encoding.AppendDecode(s.raw[:0], token)
	// The decoder skips line breaks, which must not be handed back for a cookie.
	if err != nil || len(s.raw) < 1+macBytes || encoding.EncodedLen(len(s.raw)) != len(token) {
		return ErrMalformed
	}
	signed, mac := s.raw[:len(s.raw)-macBytes], s.raw[len(s.raw)-macBytes:]
	if signed[0] != version {
		return ErrVersion
	}
	if i.sign(signed) != binary.LittleEndian.Uint64(mac) {
		return ErrForged
	}
	s.begun, s.entries = cutDate(signed[1:])
	return nil
}

// In returns a session for CopyFrom, which keeps its entries in the given memory if they fit.
func In(room []byte) Session { return Session{raw: room[:0]} }

// CopyFrom makes s an independent copy of other.
func (s *Session) CopyFrom(other *Session) {
	s.After, s.Marks, s.Strong, s.shard, s.token = other.After, other.Marks, other.Strong, other.shard, nil
	s.begun, s.fresh = other.begun, other.fresh
	s.raw = append(s.raw[:0], other.entries...)
	s.entries = s.raw
}

// Issue returns the token of a session that has now also seen the given
// entries of its shard. The token is valid until s is used again.
func (i *Issuer) Issue(s *Session, seen lane.Cursor) []byte {
	advanced := !s.After.Covers(&seen.Positions)
	if !advanced && s.token != nil {
		return s.token
	}
	b := appendDate(append(s.scratch[:0], version), s.begun)
	if advanced {
		b = i.appendAdvanced(b, s, seen)
	} else {
		b = append(b, s.entries...)
	}
	b = binary.LittleEndian.AppendUint64(b, i.sign(b))
	s.scratch = encoding.AppendEncode(b, b)
	return s.scratch[len(b):]
}

// appendAdvanced appends a fresh entry for the session's shard, and then the
// other entries that are still needed.
func (i *Issuer) appendAdvanced(b []byte, s *Session, seen lane.Cursor) []byte {
	start, now := len(b), i.now()
	all := s.Cursor()
	all.Merge(seen)
	b = appendEntry(b, s.shard, s.Strong, now, &all)

	var replaced entry
	for rest := i.dropExpired(s.entries, now); len(rest) > 0; {
		var e entry
		if e, rest = cut(rest); e.shard() == s.shard {
			replaced = e
			continue
		}
		at := len(b)
		if at-start+len(e)+overflowBytes > maxEntriesBytes {
			return appendEntry(b, overflowShard, false, e.stamp(), &lane.Cursor{})
		}
		b = append(b, e...)
		// The replaced entry's stamp vouched for all that follow. Handing it down
		// lets them expire even if their own issuers are never visited again.
		if replaced != nil && replaced.stamp().process == i.process && e.stamp().process != i.process {
			entry(b[at:]).setStamp(replaced.stamp())
		}
		replaced = nil
	}
	return b
}

// dropExpired cuts the list at the first entry that this process knows to have
// outlived its use.
func (i *Issuer) dropExpired(entries []byte, now stamp) []byte {
	for rest := entries; len(rest) > 0; {
		e, next := cut(rest)
		if then := e.stamp(); then.process == now.process && now.ticks-then.ticks > uint32(lifetime/tick) {
			return entries[:len(entries)-len(rest)]
		}
		rest = next
	}
	return entries
}

func (i *Issuer) now() stamp { return stamp{i.process, uint32(i.uptime() / tick)} }
