# How a node reads and writes clients' sockets

## The problem

A client that does not pipeline pays for system calls and little else. `BenchmarkRequests` in `internal/redis/server`, on one core with a backend that does nothing, put a read at 0.14 µs in a pipeline of 256, and at 11.8 µs on one of 5,000 unpipelined connections (both include the client's work).

Go's usual loop makes three system calls for such a request: a read, a write, and a second read that finds nothing and parks the goroutine. It also pins a buffer to every parked connection.

## The options

1. **Package net.** Blocking `Read` and `Write`, with a 4 KiB buffer for each connection.
2. **One long `RawConn.Read`.** The goroutine stays inside one callback for the connection's life. A short read counts as proof that the socket is empty. Buffers are borrowed only while there is input, and the non-blocking calls bypass the scheduler.
3. **Our own epoll loops.** Not built. A local read can miss the cache and wait for the disk, which would stall every connection on its loop.

Server CPU for each request, in µs, over three rounds of 400,000 requests from `valkey-benchmark`. The backend did nothing, `GOMAXPROCS` was 2, and the 32-core Xeon was shared with other work (load average about 12). Valkey 9.1, doing the real commands, is there for scale.

| | GET, 5,000 connections | SET, 5,000 | GET, 50 | Peak memory |
|---|---|---|---|---|
| Package net | 12.3 to 14.1 | 16.4 to 18.7 | 11.0 to 12.2 | 101 to 103 MiB |
| One long `RawConn.Read` | 10.3 to 12.4 | 14.8 to 16.7 | 8.5 to 9.4 | 66 to 67 MiB |
| Valkey | 8.3 to 11.5 | 9.0 to 9.6 | 6.0 to 6.7 | 35 to 38 MiB |

## The choice

The second. It took 10 to 24% less CPU in every pairing, and a third less memory. The first remains as `readStream`, for TLS and for systems other than Linux. It was measured by making `readsDirectly` return false and `socket.Write` call the connection's own `Write`.

The price is one blind spot. When a client's last request and its end of stream arrive together, the short read hides the end, and no further event comes. So the patrol wakes each connection once after it falls quiet.

Neither option brings an unpipelined request near 5 µs on this machine, and nor does Valkey. Throughput beyond that needs several requests to a system call.

## Passing calls on

A gateway, or a node that a standalone client has picked, passes most calls to another process. At 400,000 operations a second through four gateways, that took the cluster from about 8 cores to 16.8. Each figure is one run.

| Step | Cores, gateways included |
|---|--:|
| Before | 16.8 |
| [Rounds](batching.md); a connection takes the host's turn itself at the end of its batch; replies leave on the goroutine that received them; the leader loads a frame's keys ahead | 14.2 |
| Gathering calls for 500 µs on a busy router (commit 08d1ffd, removed by the next) | 14.3 |
| A ballast for the garbage collector | 12.5 |

We were sure that the cost was wake-ups, because everywhere else it had been. Gathering proved otherwise, and only then did we profile a gateway alone. Its heap is a few megabytes, so it was being collected constantly, for a sixth of its CPU and more in the threads that this woke.
