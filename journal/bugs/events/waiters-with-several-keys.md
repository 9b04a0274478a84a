# Waiters with several keys were slow, or refused

A model suspected both, testing [the fixes](waiters-served-out-of-order.md) for [waiters' order](later-waiter-takes-an-earlier-job.md). No release had them.

## Workers of two queues took turns

Thirteen clients waited with `BLPOP urgent normal`, and got twelve urgent jobs and a normal one. That took 0.84 s, where a write takes 0.07.

**Cause.** All but the first stood back for the normal job, which the first never took. So each round served one client. A waiter also stood back for a line that called it during its check.

**Fix.** A pop stands back only for keys that come before the one that called it, and looks again after each check. `XREADGROUP` takes from all its keys, so it still checks them all.

**Tests.** `TestAWaiterStandsBackForNoKeyThatItWouldNotReach` and `clients/workers_of_two_queues_take_turns.py`.

## Many keys overloaded their shard

1,200 clients each waited for 128 keys of one user, and 237 got errors. 640 got none.

**Cause.** Each key had a read in progress, which is repeated every second. The first guess was the leader's limit on held reads, but the errors were those of plain overload.

**Fix.** A client with over four keys has one read for them all. It keeps its place in each key's line, which begins to read only when a client with few keys joins it, or one stands back for it.

**Cost.** The first such contest for a key can take 10 ms longer.

**Tests.** `TestAWaiterWithManyKeysKeepsOneReadAndItsPlace` and `clients/many_waited_keys_are_refused.py`.
