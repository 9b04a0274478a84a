# One format for the cluster, which rises by itself

## Problem

v0.1.0 and v0.2.0 both called their protocol version 1, though their UDP repeats differed. Worse, nothing could change at all: a frame is a plain run of messages without lengths, so one more field garbles the rest. Mending recovery needed new fields in messages, records and checkpoints.

Agreeing on a version for each connection is not enough here. A log's entries and a lane's payloads are passed on as bytes, so their reader may be a node that their writer never spoke to, a release later.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Against it |
|---|---|
| Tagged or length-prefixed fields, which old readers skip | A byte or more for every field or nested value. And replicas must apply a record alike: one that skips a field or a kind silently diverges, so a gate is needed anyway. |
| A version for each connection only | Does not cover what is stored or relayed. A letter is also decoded and encoded again by a relay, which would drop fields. |
| The operator sets the format in `topology.toml` | The least code, and rollback stays open for as long as wanted. But each upgrade takes two rolls, and setting it early stops old nodes. |
| Nodes list what they read in the directory, and the format follows the least | The way back closes by itself, seconds after the last node is upgraded. An operator who wants it open holds one node back. |

The directory was already replicated, gossiped and changed by compare-and-set, so the last costs two fields in its record.

## Details that mattered

- **Telling version 1 from the rest.** Its records and payloads start with an arbitrary varint, so no number was free to mark a version. An encoder never writes a varint with a needless second byte, and that became the stamp. It costs two bytes for each frame, entry, payload and stored partition header.
- **A process that has not heard yet.** A restarted node's copy of the directory may be old, so it could read version 3 and write the same state down in version 2. Meeting a stamp therefore raises its format too.
- **The default.** `wire.Append` first wrote the newest version. In a later release, any call that forgot the cluster's format would then have written what others cannot read, so it writes the oldest.
- **Gateways** are in no directory. Refusing those left behind would let the last node's upgrade cut them off, so frames to them follow the handshake.

## Cost

`BenchmarkFrame` in `internal/core/host` codes a frame of eight replies of 100 bytes. These are the least of 80 alternate runs of 20 ms on a busy 32-vCPU virtual machine, with the medians in brackets.

| ns a frame | v0.2.0 | With versions |
|---|---|---|
| Encode | 459 (596) | 490 (698) |
| Decode | 1,220 (1,552) | 1,226 (1,712) |

That is 4 to 13 ns a message to encode, and no more allocations.

## Testing a release that does not exist

A setting for the newest version would have had to reach every decoder, for the sake of one test. Instead the test builds the program again with `go build -overlay`: version 3 puts a field before every integer, and adds a kind of message. Any byte written or read in the wrong version is then an error. A new kind of record is covered only by the unit test of unions.

## Format 3

Staged copies, epochs that leap and orders that are not stored changed the rules of recovery, and not only layouts. A cluster that ran both releases would have needed both sets of rules, and the old ones lose writes. So this release speaks only format 3, at the price of one more stop of the whole cluster. What formats 1 and 2 stored is read by `legacy.go` in `lane` and `cell`: see [staged copies](staged-copies.md#copies-that-v030-left-half-done).

The first version of those changes altered format 2 in place, and the pinned examples were simply written again, since nobody had marked that format as released. They also had every flag set, so two flags could swap unnoticed. Each kind now has enough examples that any two flags differ in one.

Members gained the generation of their last recovery. Reading an old checkpoint's as zero would have let a replayed change outrank later members, so it is taken from the log's standing.
