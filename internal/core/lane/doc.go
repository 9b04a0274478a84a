// Package lane is the protocol between regions.
//
// A shard has one lane per region: an ordered log of writes that one cell, its
// owner, appends to under an epoch. This package treats a cell as one machine
// with a durable log of Records, and has two halves.
//
// State is what the cell has durably agreed to: each lane's entries and the
// highest epoch promised for it. Every replica builds it by applying the same
// Records, and State alone decides whether a Record is accepted.
//
// The Replicator speaks for the cell to the other regions, on the cell's leader. It
// ships entries, grants leases, tracks freshness, takes lanes over and recovers
// what the cell forgot. It changes State only by proposing Records, and keeps
// nothing that must survive it.
//
// The protocol is Flexible Paxos over cells. An entry is final once two cells
// hold it, and a takeover hears from all cells but one, so the two always meet.
// Nothing here does I/O or reads a clock of its own.
package lane
