# Who waits for a write to the disk

## Problem

At 1,100,000 operations a second, 7% of a node's CPU went to the Go runtime's monitor thread. It made 3,700 of the node's 9,500 context switches a second. Each system call that may block wakes it, and it then polls every 20 µs for as long as any goroutine runs. Sockets and timers already avoided such calls, so it was the log's 400 syncs a second, and the writes of tables.

## Options

1. **Plain calls** on a worker goroutine: `pwrite`, then `fdatasync`.
2. **The kernel's asynchronous I/O** (`02df107`, replaced by the next commit). One `io_submit` with `RWF_DSYNC` and `RWF_NOWAIT`, and an eventfd that the goroutine waits on as on a socket.
3. **A thread of our own** (kept). A goroutine tells the runtime that it has entered a system call, and never leaves. It takes orders through one eventfd, makes the plain calls, and answers through another.
4. **io_uring.** Not built. Containers forbid it by default, so it would be a second path beside one of the others.
5. **Blocking without telling the runtime.** Not built. A stalled disk would stop the garbage collector, and with it the whole node.

These are single runs of 8 to 10 s with 300,000 users, on a 32-vCPU AMD EPYC virtual machine. Runs of one build differ by about 5%.

| | Cores at 110,000 | Write p99, ms | Cores at 1,100,000 | Write p99, ms | The monitor's switches a second |
|---|--:|--:|--:|--:|--:|
| Plain calls | 3.8 | 71.7 | 12.2 | 77.2 | 1,300 to 2,200 |
| Asynchronous I/O | 3.8 | 71.4 | 11.0 | 79.9 | 140 to 210 |
| The same, with other work on the disk's processor | 3.4 | 75.1 | 10.0 | 77.9 | 90 to 230 |
| A thread of our own | 3.4 | 71.3 | 10.5 | 74.6 | 100 to 130 |

## Why the thread

We expected asynchronous I/O to win, and its first runs added 3.5 ms to the p99. A sync took 1.1 ms on average rather than 0.44, and a sixth of them over 2 ms. The kernel ends such a write on a worker that is bound to the processor that took the disk's interrupt. A job of the lowest priority happened to be there, and the worker waited behind it. An ordinary thread is woken wherever there is room.

That worker's time, about 0.2 cores, is also charged to nobody, which flatters the figure. And asynchronous I/O declines a write that extends a file, as every table's does.

The thread makes the same system calls as before, so durability is unchanged. Its price is two functions borrowed from the runtime, which promises to keep them, and a few lines that must not allocate or grow their stack.

## What followed

- **A goroutine that the poller wakes takes the poller's thread**, and no other watches the sockets until it stops. So a table's writer now rests after each write rather than before the next: a timer wakes a second thread.
- **Fewer threads.** With no thread held in a system call, two for each node of `dev` took 9.3 cores against 10.5 with four, at the same p99. On a slower host, where a node needs over one core, two gave a read p99 of 15 to 24 ms against 7 to 10. We use three.

## The reactor takes the worker's place

A worker goroutine gave the thread its order and waited for the answer, so a sync woke it twice and then woke the loop. Now the loop gives the order itself, and watches the thread's eventfd. A sync that began a segment, had over a megabyte to checksum or found the disk full still went to a worker, until [the next segment was prepared ahead](next-segment.md).

On a loaded host the two hand-overs had cost under 0.1 ms at the median, but 1 to 3 ms each at the 99th percentile, against 1 ms and 8 ms for the write itself. Asynchronous I/O would save the thread's wake-up too, but was not tried again: the kernel's worker that made it lose is still there.
