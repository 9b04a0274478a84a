package group

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// RejoinRequest asks a member what the sender may have promised before it restarted.
type RejoinRequest struct {
	Nonce   uint64
	Members Members
	// FolderEpoch is that of the sender's folder, which the addressee records.
	FolderEpoch provenance.FolderEpoch
	// DiskSummary is that of a sender which stands aside.
	DiskSummary DiskSummary
}

// Code implements wire.Value.
func (m *RejoinRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	m.Members.Code(c)
	m.FolderEpoch.Code(c)
	m.DiskSummary.Code(c)
}

// RejoinResponse answers a Hello.
type RejoinResponse struct {
	Nonce   uint64
	Term    Term
	Members Members
	// Standing and then Last rank the sender's log. Last leaves out blank entries.
	Standing LogRank
	Last     Point
	// Lost is how far it had reached before it was damaged, if it is yet to get that back.
	Lost Point
	// Life is zero if the sender cannot be a founder, as its disk does not respond, it is mending its log or it stands aside.
	Life  uint64
	Trust provenance.Trust
	// Joined says that Term covers all the sender's votes. Sure says that its log
	// covers all that it acknowledged too, and that its generation is established.
	Joined, Sure bool
	// Led says that the sender would accept no bootstrap from the addressee.
	Led bool
	// Forming says that it is in a provisional generation that may yet come to something,
	// and Intact that this needs no recovery, even without the addressee.
	Forming, Intact bool
	// Current is set by the leader of an established generation that can vouch for
	// Members being the latest.
	Current bool
	// Memory is on the sender's disk, unless it is Saving.
	Memory provenance.FolderState
	Saving bool
	// Away is always set. It has v0.6.0 suspect the member of having served from another folder, as later releases do of all.
	Away bool
	// Copied says that its folder is a restored backup, or to v0.6.0 any copy, and still has its original's FolderEpoch.
	Copied bool
	// Excusable says that its Memory has it as having forgotten only until its folder is recorded. As a founder it has not.
	Excusable bool
	// Served says that the replica has made progress on its machine, in whichever folder.
	Served bool
}

// Code implements wire.Value.
func (m *RejoinResponse) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	wire.Int(c, &m.Term)
	m.Members.Code(c)
	m.Standing.Code(c)
	m.Last.Code(c)
	m.Lost.Code(c)
	wire.Int(c, &m.Life)
	wire.Int(c, &m.Trust)
	c.Bool(&m.Joined)
	c.Bool(&m.Sure)
	c.Bool(&m.Led)
	c.Bool(&m.Forming)
	c.Bool(&m.Intact)
	c.Bool(&m.Current)
	m.Memory.Code(c)
	c.Bool(&m.Saving)
	c.Bool(&m.Away)
	c.Bool(&m.Copied)
	if c.Since(7) {
		c.Bool(&m.Excusable)
		c.Bool(&m.Served)
	}
}

// Heartbeat asks a follower for its loyalty, and tells it how it stands.
type Heartbeat struct {
	Term    Term
	SentAt  time.Duration
	Members Members
	// Spent is how much of the log nobody is waiting for.
	Spent Index
	// Scout asks the follower to find out which regions it reaches. Farewell says instead
	// that the leader has given up the term, and its lease.
	Scout, Farewell bool
	// Endorsed is the leader's Group.Endorsed.
	Endorsed bool
	// Whole is the leader's machine's.
	Whole bool
	// Renewed are for the follower to record.
	Renewed []Renewal
	// Ticket is the follower's, from its last HeartbeatResponse. The next two fields only
	// hold for the follower that still has it.
	Ticket uint64
	Stale  bool
	Commit Index
	// The rest come with Stale. Base is the entry before the leader's first, and is committed.
	// Damaged is the leader's machine's.
	Base    Point
	Damaged bool
}

// Code implements wire.Value.
func (m *Heartbeat) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.SentAt)
	m.Members.Code(c)
	wire.Int(c, &m.Spent)
	c.Bool(&m.Scout)
	c.Bool(&m.Farewell)
	c.Bool(&m.Endorsed)
	wire.Slice(c, &m.Renewed, math.MaxInt8, func(r *Renewal, c *wire.Codec) {
		wire.Int(c, &r.ID)
		c.Bool(&r.Forgot)
	})
	wire.Int(c, &m.Ticket)
	c.Bool(&m.Stale)
	wire.Int(c, &m.Commit)
	if m.Stale {
		m.Base.Code(c)
		c.Bool(&m.Damaged)
	}
	if c.Since(6) {
		c.Bool(&m.Whole)
	}
}

// HeartbeatResponse answers a Heartbeat.
type HeartbeatResponse struct {
	Term   Term
	SentAt time.Duration // the heartbeat's
	Clock  time.Duration // the follower's
	// Ticket changes whenever the follower's log may have shrunk, so that the
	// leader forgets what it knew of it.
	Ticket    uint64
	Committed Point
	// Standing is that of its whole log, and Kept its last entry that is not blank.
	Standing LogRank
	Kept     Point
	// Remnants says that it has entries outside that log.
	Remnants bool
	// Settled says that the follower is sure, and has applied nearly all its log.
	Settled bool
	// Complete, Damaged and Gapped are the machine's.
	Complete, Damaged, Gapped bool
	// Reluctant says that it would rather not be handed the lead, unless the leader is ill.
	Reluctant bool
	Fitness   health.Fitness
	Load      balance.Load
	Saved     Index      // by the machine
	Recorded  int        // of the heartbeat's Renewed, durably
	Spared    Generation // see Memory
	Claim     []byte     // the machine's
}

// Code implements wire.Value.
func (m *HeartbeatResponse) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.SentAt)
	wire.Int(c, &m.Ticket)
	m.Committed.Code(c)
	m.Standing.Code(c)
	m.Kept.Code(c)
	c.Bool(&m.Remnants)
	c.Bool(&m.Settled)
	wire.Int(c, &m.Saved)
	c.Bool(&m.Complete)
	c.Bool(&m.Damaged)
	c.Bool(&m.Gapped)
	c.Bool(&m.Reluctant)
	m.Fitness.Code(c)
	wire.Int(c, &m.Recorded)
	wire.Int(c, &m.Spared)
	c.Bytes(&m.Claim)
	if c.Since(health.LoadsSince) {
		m.Load.Code(c)
		wire.Int(c, &m.Clock)
	}
}

type raftMessage = raftpb.Message

// Raft carries a message of the Raft library. It has its own encoding, because
// protobuf would copy every entry on the way in.
type Raft struct {
	// Ticket is the follower's, on appends and their acknowledgements.
	Ticket     uint64
	Type       raftpb.MessageType
	Term       uint64
	LogTerm    uint64
	Index      uint64
	Commit     uint64
	Reject     bool
	RejectHint uint64
	Context    []byte
	Entries    []raftpb.Entry
	// Leisurely says that nobody waits for this append, or this acknowledgement.
	Leisurely bool

	ref *pool.Ref // to the entries' data, if they were decoded
}

// end returns the index of an append's last entry.
func (m *Raft) end() Index { return Index(m.Index) + Index(len(m.Entries)) }

// Code implements wire.Value.
func (m *Raft) Code(c *wire.Codec) {
	wire.Int(c, &m.Ticket)
	wire.Int(c, &m.Type)
	wire.Int(c, &m.Term)
	wire.Int(c, &m.LogTerm)
	wire.Int(c, &m.Index)
	wire.Int(c, &m.Commit)
	c.Bool(&m.Reject)
	c.Bool(&m.Leisurely)
	wire.Int(c, &m.RejectHint)
	c.Bytes(&m.Context)
	index := m.Index
	wire.Slice(c, &m.Entries, math.MaxInt, func(e *raftpb.Entry, c *wire.Codec) {
		wire.Int(c, &e.Term)
		wire.Int(c, &e.Type)
		c.Borrow(&e.Data)
		if index++; c.Decoding() {
			e.Index = index
		}
	})
	if len(m.Entries) > 0 {
		c.Hold(&m.ref)
	}
}

func wrap(m *raftMessage, ticket uint64) Raft {
	return Raft{
		Ticket: ticket, Type: m.Type, Term: m.Term, LogTerm: m.LogTerm,
		Index: m.Index, Commit: m.Commit, Reject: m.Reject,
		RejectHint: m.RejectHint, Context: m.Context, Entries: m.Entries,
	}
}

func (m *Raft) unwrap(from topology.NodeID) raftMessage {
	return raftMessage{
		From: uint64(from), Type: m.Type, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index,
		Commit: m.Commit, Reject: m.Reject, RejectHint: m.RejectHint, Context: m.Context, Entries: m.Entries,
	}
}

func newEntry(at Point, kind raftpb.EntryType, data []byte) raftpb.Entry {
	return raftpb.Entry{Term: uint64(at.Term), Index: uint64(at.Index), Type: kind, Data: data}
}

func pointOf(e raftpb.Entry) Point { return Point{Term: Term(e.Term), Index: Index(e.Index)} }
