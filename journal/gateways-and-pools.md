# Gateways, and clients that do not pipeline

**Decision.** A node's reactors serve its gateways' connections, which had threads of their own. A busy node [does not pause](flat-profile.md#waking) between passes while a caller awaits each reply, and a gateway never does.

Unless a section says otherwise, figures are single runs of the reference workload at 400,000 operations a second, with 100,000 users, for 5 s. Twelve nodes shared a 32-vCPU AMD EPYC virtual machine, and were built without a profile. No run gave a wrong answer.

## Clients that do not pipeline

`bench --no-pipeline` [had carried only a quarter](every-way-in.md) of that load. We had guessed that its pools were too small, as a write holds a connection for 70 ms. That was wrong. The generator had one worker for each 200,000 requests, and a worker that makes two system calls for each can send only about 50,000. It now has seven times as many.

| | Connections | Nodes' cores | Generator's | Read p99, ms | Write p99, ms |
|---|--:|--:|--:|--:|--:|
| Pipelined\* | | 7.6 | 1.5 | 11 | 85 |
| One request at a time | 5,000 | 15.0 | 8.2 | 6 | 79 |
| The same\* | 10,000 | 16.8 | 8.8 | 34 | 112 |
| The same on v0.6.0 | 10,000 | 16.4 | 8.7 | 20 | 112 |
| To any node\* | 10,000 | 18.9 | 8.2 | 994 | 1,091 |
| The same on v0.6.0 | 10,000 | 18.2 | 8.3 | 1,353 | 1,405 |

A star marks a run under `perf`. Nothing was refused. So a request that comes alone costs about 18 µs more, and v0.6.0 is no different. In the run to any node, sending took 27% of the time, receiving 7% and polling 5%. On one host a send includes its delivery. We did not find why that run's requests waited so long, though the host was nearly full.

## Gateways

Reads are answered by whichever thread receives them, so gateways' connections had their own loops, up to one for each core. Each frame then woke one of those through Go's scheduler, and each answer woke the gateway.

| | Cores | Over direct |
|---|--:|--:|
| Direct | 7.6 | |
| To any node | 9.8 | 1.29 |
| Through gateways, before | 10.9 | 1.43 |
| A trial: all on the first reactor, no splitting, and gateways always pause | | 1.14, by samples of `perf` |

| Option | Verdict |
|---|---|
| Always use the first reactor | The least code. But one core would answer all reads of a large node, and a flood would delay its heartbeats. Only tried as above. |
| Move single connections between reactors | Their timers, queues and emulated links all assume one loop. Not built. |
| **Make each loop a guest of a reactor** | The reactor watches the loop's epoll set as one descriptor, and makes its passes. The balancer moves it with a group of clients. It costs one more system call in each pass. |

A guest's handlers get 500 µs in each pass, as clients do. Its reads now wait behind the shards' turns, as direct ones always have.

The finished code was timed only on six nodes in two regions, beside the generator on a crowded host. On three cores they had one shard and 80,000 operations a second, and the figures are means of four runs. On eight they had 100,000, in one run.

| | Three cores: through gateways, direct | Median read, ms | Eight cores | Median read, ms |
|---|---|--:|---|--:|
| Before | 1.68, 1.23 | 1.4 | 3.6, 1.9, with the first disturbed by the host | 1.9 |
| **Guests** | 1.55, 1.23 | 1.2 | 3.1, 2.3 | 1.2 |
| Guests, and a gateway that is busy with writes pauses | 1.55, 1.18 | 1.9 | 3.4, 2.7 | 1.9 |

Single runs differed by a fifth. So a gateway now costs roughly 1.3 times what a direct request does. Its pauses showed no gain, and slowed reads. They came with the commit "Serve gateways' calls on the node's reactors", and were taken out again. Sending to any node is unchanged, and took 1.4 times on the eight cores.

## A pause cost a lone caller dearly

Beside 400 callers that only wrote, one caller read through the same gateway, awaiting each reply. Six nodes, the gateways and the clients shared three cores. These are its median reads in two runs:

| v0.6.0 | While the gateway paused | With the rule below |
|--:|--:|--:|
| 248 and 195 µs | 757 and 803 µs | 282 and 229 µs |

It paid for one pause with its request and another with the answer. So a read that comes alone, within 600 µs of its connection's last reply, stops the pauses for 1.2 ms. That rule stays for nodes, where it was not timed by itself. A leader cannot tell that a passed-on read has such a caller, and may still pause once for it.

## With go-redis

Six nodes in two regions, their gateways and the client shared eight cores. Each caller awaited its reply. A standalone client used one node. Valkey was one process without replicas or a log. Figures are thousands of requests a second, from one run of 0.6 s each, so only large differences count.

| Client | Callers | v0.6.0 | Now | Valkey |
|---|--:|--:|--:|--:|
| Standalone, `GET` | 1 | 4.2 | 4.3 | 10.9 |
| | 64 | 80 | 129 | 127 |
| | 600 | 96 | 155 | 94 |
| Cluster client | 64 | 77 | 173 | |
| Standalone, two `GET`s in a `MULTI` | 64 | 62 | 87 | 89 |
| Strong reads | 64 | 62 | **48** | |
| Values of 64 KiB | 16 | 15 | 16 | 23 |
| Values of 960 KiB | 4 | 1.1 | 1.0 | 2.8 |
| With TLS: standalone | 64 | 83 | 109 | |
| Cluster client | 64 | 67 | 158 | |
| Gateway | 64 | 54 | 78 | |
| Values of 64 KiB | 16 | 13 | 16 | |

On 32 cores, before these changes, reads with tokens ran at 91 against v0.6.0's 81, and at 128 against 77 from a cluster client.

**Two ways in are slower than in v0.6.0,** both for a standalone client, and we have not found why:

- **Strong reads** ran at 57 and 54 against 74 and 70 in two more runs on eight cores, though at 40 against 37 on 32. A cluster client's were as fast as before. I tried asking only the quickest follower for most rounds, which halves their frames. Any gain was lost in the noise of three shared cores, so it was dropped.
- **Values of 960 KiB** ran at 1.2 and 1.1 against 1.5 and 1.4 in those runs. In the one run on 32 cores, they and those of 64 KiB had half of v0.6.0's rate. Those two clusters had served different loads before.

### A second look at those two

It found no cause. Three clusters of six nodes ran side by side with their clients, on the same three cores of an overloaded host. Each figure is from 0.7 s. CPU time is that of all nodes and gateways, for each request.

| | v0.6.0 as released | v0.6.0 without a profile | Now, without a profile |
|---|--:|--:|--:|
| Strong reads, one caller: median, µs | 240 | 273 | 263 |
| 64 callers: CPU, µs | 62, 52, 42 | 63, 63, 53 | 68, 61, 42\* |
| Values of 960 KiB, one caller: median, ms | 3.2 | 2.5 | 3.2 |
| Four callers: CPU, ms | 3.1, 2.8, 2.6 | 2.5, 2.5, 2.7 | 2.6, 2.9, 3.1 |

The starred run had over twice the rate, probably because the others had ended. Under `perf`, a strong read took 65 µs against the release's 72, and a large value 4.0 ms against 2.9. Those profiles showed no new copy, and a lone strong read shows no new wait.

These may explain the gaps, and none is proved:

- **The builds differ.** The release is optimized with a profile. Without one, its own strong reads ran at 11 to 14 thousand a second instead of 11 to 15.
- **The test has only six large keys.** One that another node leads takes two more round trips and several copies. We did not record which node led each.
- **Such a value is now asked for twice.** The read is first passed on in a batch, which declines a large reply, and then sent as a call. That adds a round trip, though the batch's own code took under 1% of the samples.
- **Clients and shards share one reactor until it is busy.** That could lower a rate without costing CPU time, which three full cores cannot show.

## What a client's request costs

Serving pipelined clients took 24% of the nodes' time: 9 points in system calls, 5 in lookups, 3 each in building replies and starting writes, and 4 in parsing and all else. Lookups are already loaded ahead across a batch. On a smaller cluster, no line of ours took over 0.7% of a node.

| Idea | Result |
|---|---|
| Load a connection's state ahead when its socket becomes ready | With 4,000 connections, 1.12 and 1.03 against 1.12 and 1.03. Dropped. |
| Fill in a batch's requests in place | 0.70 and 0.68 against 0.67 and 0.69. Dropped. |
| Send a pass's replies with one call of io_uring | Entering and leaving the kernel took under 5% with one request at a time. The rest is TCP's own work. Not built. |

The first two are clients' time outside the kernel over the shards', with both builds running side by side. **So clients cost no less than they did.** What separates them from the floor is TCP, one chain of waits for memory in each batch, and many short stages that run cold.
