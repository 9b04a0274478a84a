# Reads that are passed on

[Batches of reads](every-way-in.md) have since replaced this.

**Decision.** A leader answers the plain reads in another process's frame from their records, 32 at a time, as it does a connection's. No message changes. This takes about a quarter off the leader's reading, which is too little to show in a whole run. The aim, that an operation sent to any node costs 1.3 times a direct one, is not met.

## The problem

A standalone client sends every request to one node or gateway, which passes most of them on. On 32 cores at 400,000 operations a second, that [cost 2.4 times](reactors.md#what-is-left) what direct requests did. v0.6.0 had 1.8 on another machine, so the reactors were suspected.

## Did the reactors make it worse?

Not on eight cores. Twelve nodes and the generator shared them, on a busy host, built without a profile. The load was the reference at 106,000 operations a second, with 94% of 20,000 users in one region. Each of that region's nodes thus carried what it had on 32 cores. Runs lasted 5 s. None had a wrong answer, and all missed the limit on the write p99.

| Build | Servers' cores, any node | Direct |
|---|--:|--:|
| An earlier one, without reactors | 5.3, 5.3 | 4.0, with 0.6 stolen |
| With reactors | 4.9, 4.8 | 3.4 |
| With this change too | 4.0, 5.0, and 4.7 with 0.7 stolen | 3.3 |

So the ratio is 1.2 to 1.5 here. The run of 4.0 looked like a large gain, but did not repeat. The first build lacks other changes too, and eight cores leave nodes less room to split than 32 do. The comparison on 32 cores has yet to be made.

At 200,000, with five cores for the servers, sending to any node overloaded all three builds. Their read p99s were 110 ms, unbounded (7.5% refused, with half a core stolen), and 626 ms, in one run each. So the newer builds may take overload worse.

## Where the time goes

These are seconds of CPU in the profiles of those overloaded runs. The middle one answered 8% fewer operations.

| | Direct | Any node, before | After |
|---|--:|--:|--:|
| Everything | 15.4 | 19.6 | 18.7 |
| The leader's lookups and reads for others | | about 1.1 | 0.8 |
| Encoding and decoding messages | 0.2 | 1.5 | 1.5 |
| Submitting a connection's calls | 0.3 | 1.6 | 1.2 |
| Sending frames | 1.3 | 2.2 | 2.1 |

With even regions at 150,000, sending frames took 3.1 s against 1.0 s, and was the largest difference.

## The change

The leader already looked a frame's keys up together, but only to warm the processor's cache. Each read then had its own transaction, lookup and proofs. Now they share the batch's proofs. Each is still checked against the serving term that it names and what its session has seen.

Two rules keep a connection's order. A read is not plain if its connection has a call in progress on the partition before the lookup. And any call that its record does not answer voids the later records of its slot, as it may change them or show something newer.

The simulation's reads had two commands, and would never have taken this path. In one seed of 19 they now have one.

## What is left

None of these has been tried.

- **One message for many reads.** Each is still a whole call at the first node, with a copy of its words, a seat in a window, and two turns at its shard's mailbox lock. Its messages carry cursors that a connection without a token never uses.
- **Fewer frames.** Sending to any node made 0.45 frames an operation, against 0.17. Gathering reads for a fraction of a millisecond would cut that, but slow clients that wait for each reply.
- **Reusing frames' memory.** Received frames are 36% of all bytes allocated.
