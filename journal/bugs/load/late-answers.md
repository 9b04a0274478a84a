# Some answers take over 1.8 s

**Found by** a model's checker on real processes: just after all nodes had started at once, and 2 in 2 million under bulk loads. It is open.

**One cause is fixed.** A dear read waits up to 100 ms for a turn, and is then submitted. That wait was excused, so the read got a fresh 1.7 s. It now counts. This was found by reading, and is not known to be behind the checker's two. `TestAWaitInVainForATurnCountsAgainstTheRead` shows it.

**What is left.** A call's deadline is 1.7 s, and is kept by the node's own loop, which has 100 ms to notice and reply. A node that is short of processors misses that. Twelve that start together on one processor answered after up to 2.4 s, in three runs of three. On three processors, twelve took up to 1.98 s, and six 1.77. The checker's whole load on three processors had 61 late answers in 368,000, and 108 in 316,000. None was wrong.

**A wrong guess** was that the port opens while the log is still being applied. But those six answered in time from their first connection, and the latest answers came seconds after it.

**Not tried.** A timer outside the loop would need a processor just the same. An earlier deadline only moves the margin, and takes time from writes that go through another region.

**Test.** `clients/late_answers_after_a_power_off.py`, which is expected to fail.

## Two causes that need no shortage of processors

The checker went on finding a few in a million, on eight processors.

**A wait for a redirect (fixed).** On a cluster port, a request waits up to 250 ms for earlier calls, so that it can be redirected. If that was in vain, a client that is known to wait got a fresh 1.7 s. That fits the answers of 1.88 and 1.98 s in short pipelines. The wait now counts, as `TestAWaitInVainForARedirectCountsAgainstTheRequest` shows.

**A second round (kept).** The answers of 2.0 to 2.4 s were in pipelines of over 32 KiB, from clients with no name. Such a request gets a fresh 1.7 s each time that the node starts it again, as the manual says and v0.6.0's did. We tried counting from the reply before, as for redis-py. One run each, from nameless clients:

| Batch | Fresh time for each round | Counted from the reply before |
|---|---|---|
| 2,000 `COPY`s of 200 kB, by one or four loaders | Whole | Whole |
| 60 values of 500 kB, over links of 5 MB/s | Whole | 2 refused |
| The same from four loaders | 5 refused | 23 refused |

A request that cannot run in time is either late or refused. `redis-cli --pipe` needs the first, and a nameless client with a timeout the second, and they send the same bytes. The pipe wins, as it cannot say what it is. A client that gives its library's name is never taken for it.

## Time in the socket

After a power cut, the checker had ten answers of 2.0 to 2.2 s from one node, for requests that were sent within 60 ms of each other. We take it that the node stood still for half a second, which is too short to count as a pause. A request was dated as it was read, so those got a fresh 1.7 s.

For a second after a reactor has stalled, it now asks the kernel when each socket's last input came, and takes that off the call's time. Asking always would cost every request a system call. A connection that went on sending through the stall gains nothing, as only its newest input has a date. `TestAStallCountsAgainstTheRequestsThatLayInTheSocket` shows it.

At first that also counted waits that the node had excused, such as a patient client's behind its own blocking command. After any stall of 20 ms, such a request could lose a second of its time. The age now stops at the last excuse: see `TestAStallCountsNoTimeThatWasExcused`.

## Behind a wait for a reply's size

While all nodes were down, the checker had seven answers of 2.0 to 2.1 s from gateways, of 463,000. Each was among the last few requests of a client that sends 60 without awaiting any.

A connection starts 32 calls that return data, and then waits up to 500 ms for one to show how much. For a client that may be held up, that wait left later requests in the socket, and they were dated only at its end. The wait is in vain only when nothing is answered, and so when those requests need all their time. It now reads ahead, as the wait for a seat does: see `TestRequestsBehindAWaitForAReplysSizeAreDatedAsTheyCome`.

Others after a restart of all nodes may have come from [a new leader's backlog](restarted-node-stands-still.md).
