# One channel with many subscribers

`BenchmarkOneChannel` gives 5,000 subscribers of one node, and then of one Valkey 9.1, messages of 100 bytes ten times a second. The six nodes, Valkey and the subscribers shared four cores of a busy AMD EPYC. These are the server's µs of CPU for each delivery, in two runs of each build by turns:

| Messages at a time | Valkey, in all four runs | Homestead before | After |
|---|--:|--:|--:|
| 1 | 9.3 to 11.1 | 11.0, 11.7 | 11.1, 12.2 |
| 20, or a million deliveries a second | 0.86 to 1.08 | 1.82, 1.45 | 0.60, 0.69 |

A single message costs both servers about one write to a socket, and Homestead 6 to 26% more in the same run.

The worst gap was in bursts. A listener went through all subscribers for each message, taking a lock and waking the connection each time. It now pushes a topic's consecutive messages together, up to 4 KiB. Messages of different topics are not regrouped, as a subscriber of both relies on their order. So a channel that a pattern also matches gains nothing.

The delays say little on such a host. With bursts, their median was 220 and 1,135 ms before, 99 and 398 ms after, and 141 to 224 ms on Valkey.

A first run had Homestead at 0.85 µs, and was wrong: it had delivered only three fifths of the messages by the end, to subscribers that read 512 bytes at a time.
