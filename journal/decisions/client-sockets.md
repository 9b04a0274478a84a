# How a node reads and writes clients' sockets

## The problem

A client that does not pipeline pays for system calls and little else. `BenchmarkRequests` in `internal/redis/server`, on one core with a backend that does nothing, put a read at 0.14 µs in a pipeline of 256, and at 11.8 µs on one of 5,000 unpipelined connections (both include the client's work).

Go's usual loop makes three system calls for such a request: a read, a write, and a second read that finds nothing and parks the goroutine. It also pins a buffer to every parked connection.

## The options

1. **Package net.** Blocking `Read` and `Write`, with a 4 KiB buffer for each connection.
2. **One long `RawConn.Read`.** The goroutine stays inside one callback for the connection's life. A short read counts as proof that the socket is empty. Buffers are borrowed only while there is input, and the non-blocking calls bypass the scheduler.
3. **Our own epoll loops.** Not built at first. A local read could miss the cache and wait for the disk, which would stall every connection on its loop.

Server CPU for each request, in µs, over three rounds of 400,000 requests from `valkey-benchmark`. The backend did nothing, `GOMAXPROCS` was 2, and the 32-core Xeon was shared with other work (load average about 12). Valkey 9.1, doing the real commands, is there for scale.

| | GET, 5,000 connections | SET, 5,000 | GET, 50 | Peak memory |
|---|---|---|---|---|
| Package net | 12.3 to 14.1 | 16.4 to 18.7 | 11.0 to 12.2 | 101 to 103 MiB |
| One long `RawConn.Read` | 10.3 to 12.4 | 14.8 to 16.7 | 8.5 to 9.4 | 66 to 67 MiB |
| Valkey | 8.3 to 11.5 | 9.0 to 9.6 | 6.0 to 6.7 | 35 to 38 MiB |

## The first choice

The second, in v0.2.0 and v0.3.0. It took 10 to 24% less CPU than the first in every pairing, and a third less memory. Its price was one blind spot: when a client's last request and its end of stream arrived together, the short read hid the end, so each connection had to be woken once after it fell quiet. TLS could not use it at all.

Neither option brings an unpipelined request near 5 µs on this machine, and nor does Valkey. Throughput beyond that needs several requests to a system call.

## Tasks on the node's loop

Two things reopened the third option. Under overload, peers' readers waited 30 ms (p99) in Go's run queue among 900 clients' goroutines, and leases lapsed. And a read that misses the cache no longer waits for the disk where it stands.

| Design | Against it |
|---|---|
| A goroutine for each connection (until commit 96f9375) | Every arrival readies a goroutine, and Go then wakes a second thread to look for work. Nothing ranks a heartbeat above a client. |
| A loop for each core, each with its own connections | Not built. A light load would wake them all, unless connections moved between loops by some threshold. |
| A state machine for each connection | Not built. `EXEC` behind `WATCH`, `SCAN`, `AUTH` and split requests all wait in the middle of a function, and each would need its states. |
| **One queue of tasks, run as coroutines** | Two switches for each batch. |

The reactor works on the queue for up to 0.5 ms before the host's turn and as long after it. Only a queue that outlasts that starts a worker, so the number of threads follows the load with nothing to measure. Connections have no stack or buffer while idle, and TLS takes the same path.

That commit and its parent took turns, three times, with 100,000 users for 6 s on a busy 32-core host:

| | Goroutines | Tasks |
|---|---|---|
| Pipelined at 400,000: operations a core-second | 44,700; 46,800; 50,500 | 49,800; 49,700; 55,300 |
| Its context switches a second | 113,000; 106,000; 90,000 | 89,000; 91,000; 79,000 |
| Its read p99, ms | 2.8; 6.1; 10.6 | 5.7; 5.2; 7.8 |
| 5,000 unpipelined connections at 110,000: operations a core-second | 16,000; 14,400; 16,200 | 18,700; 16,700; 17,500 |
| Its read p99, ms | 9.1; 6.5; 7.0 | 10.4; 10.5; 5.6 |

An earlier single pair, on a swamped host, had gone the other way: 64,700 against 52,400. We had hoped for more than a tenth. But a read now waits for the host's turn, and the kernel's part is the same: at 400,000, sending replies is 10% of a node's CPU and receiving 4%. An idle connection takes 2 KiB rather than 6.

One bug is worth remembering. A task that waited for a call was woken by new input instead, went back to waiting, and later returned believing that its socket was empty. The fuzz test hid it, by taking a timeout for the end of the stream. Rather than look again after each wait, any call that was suspended is now followed by another.

## Passing calls on

A gateway, or a node that a standalone client has picked, passes most calls to another process. At 400,000 operations a second through four gateways, that took the cluster from about 8 cores to 16.8. Each figure is one run.

| Step | Cores, gateways included |
|---|--:|
| Before | 16.8 |
| [Rounds](batching.md); a connection takes the host's turn itself at the end of its batch; replies leave on the goroutine that received them; the leader loads a frame's keys ahead | 14.2 |
| Gathering calls for 500 µs on a busy router (commit 08d1ffd, removed by the next) | 14.3 |
| A ballast for the garbage collector | 12.5 |

We were sure that the cost was wake-ups, because everywhere else it had been. Gathering proved otherwise, and only then did we profile a gateway alone. Its heap is a few megabytes, so it was being collected constantly, for a sixth of its CPU and more in the threads that this woke.
