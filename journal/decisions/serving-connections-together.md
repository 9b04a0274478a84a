# Serving connections together

**Decision.** Up to 32 connections that have nothing under way share a turn. All are read, all their keys are looked up, all are answered, and then all the replies are sent. A read that is passed on waits without a stack. Any other input is left to its connection's task, which goes next.

## The problem

A `GET` over 2,000 connections that do not pipeline [cost a fifth more than Valkey's](../measurements/one-request-at-a-time.md). The kernel's part was no larger than Valkey's, but user code took 3.1 µs against 1.1. No function had over 2.5%. A pipelined `GET` takes 1.0 µs in the same functions, so the rest was misses: each request ran between two system calls, which leave little of its code in the processor's cache, and waited alone for the three or four lines of its lookup. In the reference workload the lookup took 1.8 µs, and finding and waking the task 1.1.

## Options

| Option | Verdict |
|---|---|
| io_uring | At most 4% of an echo server's time on this machine: 3.98 µs with a call for each read and send, and 3.82 to 3.88 with the three uses of a ring. |
| Reno in place of BBR on clients' sockets | 3.78 µs against 3.93 in the echo server. That is the operator's choice. |
| Read ahead and send late inside `poll.Socket`, and leave the tasks as they are | Not built. It keeps a turn and a lookup for each request, and a stack for each that is passed on. |
| Suspend each task between the steps | Not built, for the same stacks and two more switches. |
| **One function that takes the steps for many connections** | Chosen. It calls what a task does to parse, look up and answer a batch, so each rule is written once. |

## What keeps it right

- A task shares a turn only if nothing but its socket or its leader's answer has woken it. So no other wake-up is used up.
- The connection must be at rest: no call, partial request, transaction, subscription, waiting reply, pause, stop or skipped input. Everything else that a turn does is then idle.
- Input that is left to the task stays in the connection, and counts as running. A drain or a stop would otherwise take that connection for an idle one.
- If more input comes while a read is passed on, the task asks again, and the first answer is dropped. A connection that does that, or sends over eight requests at once, goes straight to its task for its next four inputs.

**A mistake on the way.** A read that fills its buffer wakes the task, so that a later wait reads on. The task's first turn now used that wake-up. `TestAWaitLeavesNothingInASocketThatHadFilledBeforeIt` caught it. And input that was left to the task looked like a partial request while it ran, so a node without slots would not have redirected an ioredis before 6.2. That was found by reading.

## Each change

Figures are median µs of the server's CPU for a `GET` over 2,000 connections, on a crowded Intel Xeon (Emerald Rapids) virtual machine. The kernel's part doubled from one minute to the next, so only figures in one row compare.

| Change | Before | After | Of which user code | Valkey | An echo server |
|---|--:|--:|---|--:|--:|
| Shared turns | 8.33 | 6.10 | From 3.08 to 1.11 | 6.18 | 4.52 |
| The poller loads the memory of all ready sockets at once, and a turn that of the next connection | 8.84 | 8.45 | From 1.49 to 1.19 | 8.98 | 7.82 |
| Both, for a read that is passed on, with its leader's part | 14.3 | 11.0 | From 6.1 to 3.3 | | |

- **TLS.** A connection's state is seven values, each found through the one before. They are now loaded ahead, at addresses that reflection finds once. TLS's reads and writes, with the system call that they make, went from 0.73 to 0.46 of the time that sending takes, which is about 1 µs. With only four connections in a pass it gained nothing.
- **Gateways gained in one run of two.** At 150,000 operations a second over 6,000 connections, four gateways and their nodes took 5.4 cores where they had taken 8.3, and sent 25,000 frames a second in place of 58,000. A later run took 8.3 cores and 53,000 frames again, while the host was a fifth slower. So frames decide it, and they probably double once a gateway needs a second reactor. Direct, the same load went from 5.6 cores to 5.3.
- **Reads of one partition's keys,** such as an `MGET` of a user's two or a `SINTER`, are now passed on in the batch. Pipelined through another node or a gateway, that took the first from 6.8 µs to 4.8, and the second from 8.4 to 5.0.

## What it costs elsewhere

A write on such a connection is parsed twice, and copied once more. A reply waits for up to 31 other connections' reads, which is about 0.1 ms, and only when all were ready in one pass. Pipelines do not take this path.

## A second reading of the batch

A model that had not written them read `batch_parts.go` and every use of `Call.Ordered`, and found nothing wrong. It checked that each way to a lookup or to `TryRead` asks the connection's queue first, that a call voids its slot for the rest of a batch, also across its lookups, and that an `MGET` which fails halfway leaves no reply behind.
