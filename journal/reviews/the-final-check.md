# The final check

A tester who wrote none of Homestead, and changed none of it, listed its promises, recorded clients under load and faults, and checked the record against each. The tool was an independent checker, which shares no code with Homestead. For this check it gained splits, subscribers and fields that expire.

## The runs on the release

Eight runs on `b4df48ab`, built with `-pgo=auto`, had **10,837,071 requests, 199 faults and 156 rules.** The faults include 15 splits, and subscribers got 553,648 messages. **No write was lost, and no answer was wrong or out of order. One answer was late, which failed its run.**

Each run had eight quiet cores and a fresh seed. No rule was marked as known, and no run was repeated. Two more were planned, and did not start for lack of time.

| Seed | Shards | Mainly | Requests | Faults | Broken |
|---|---|---|--:|--:|---|
| 9001 | 3 to 12 | Drawn by the seed: damage, twins, pauses and cuts between processes | 1,421,077 | 18 | None |
| 9002 | 3 to 6 | One fault at a time, a split by itself, and two dead regions | 1,588,894 | 9 | `answer-within-1.8s`, once |
| 9003 | 2 to 8 | Power cuts that lose what was not synced, and writes left on one disk | 1,080,582 | 42 | None |
| 9004 | 6 to 12 | Drawn by the seed, with values of up to 8 MiB | 1,281,752 | 13 | None |
| 9101 | 2 to 8 | Splits while a region is cut off or wiped, a storm, and a `vouch` | 1,181,453 | 75 | None |
| 9102 | 1 to 16 | Four splits, each amid paused nodes | 1,441,767 | 13 | None |
| 9103 | 3 to 6 | Full disks, a flood amid handovers, and a `declare-lost` | 1,599,031 | 15 | None |
| 9104 | 3 to 12 | Drawn by the seed: all nodes killed and paused, twins and wipes | 1,242,515 | 14 | None |

**The late answer** came 3.2 s after the reply before it, and was right. It was a `ONCE` write in a nameless client's pipeline of 131 kB, at a gateway whose region and one other were dead. The dates in the replies' tokens show that the connection started no request for 1.7 s, and that the answer came 1.5 s after it went on. That fits a [second round](../bugs/load/late-answers.md#two-causes-that-need-no-shortage-of-processors), which the manual allows such a pipeline and this rule does not. No log records a round, so the cause is inferred.

456,581 requests had no known outcome. One broken connection can leave a pipe of 34,000 so. The rules of order and of running once still hold such writes to the final order.

Five rules met no case: `large-values-spare-others`, `link-busy-only-if-large`, the two `too-large-*`, and `lost-region-needs-nobody`.

**The checker was itself checked.** The record of seed 8402 was forged in 188 ways, at least one for each of its 162 rules. Each forgery was rejected by the rule that it broke.

## Method

A run has four regions of three real nodes and a gateway, on one host, with the round trips of the example. Seeded faults come in episodes of up to three at once:

- Nodes and regions are killed, rebooted, paused, slowed, stopped, drained and replaced.
- Disks come back empty, old, damaged or unmounted, or fill up.
- Links are cut, capped or lossy, between regions or single processes.
- Floods and bulk loads overlap the rest, and so do splits, at any stage.

Most writes append a unique id to a list, and learn their position. The final list is thus the order that every reply is held to. Other commands ride in the same transactions, and their replies are compared with a replay of that order on Valkey. A write that publishes does so with its id, so the list also says which messages exist.

## The promises, and their rules

| Promise | Rules |
|---|---|
| A confirmed write survives any crash, pause or restart, and the loss of a region. | `confirmed-survives`, `reads-never-undone`, `regions-converge`, `replicas-identical`, `no-phantom` |
| A partition has one home under one epoch, and its writes are linearizable. | `one-home-per-epoch`, `epoch-never-falls`, `one-order`, `writes-linearizable`, `register-linearizable`, `strong-read-linearizable` |
| A session sees its writes and never goes back, on a connection, in a pool or by a token. | `connection-session`, `pool-*`, `token-session`, `scan-*`, `home-reads-own-move` |
| A read is at most 2 s stale, or refused. So is a blocking read's nil. | `at-most-2s-stale`, `cut-off-refuses-reads`, `cut-off-refuses-waiters`, `pop-misses-no-job`, `xread-misses-no-entry` |
| A cut-off home refuses writes, and a refused write never appears. | `cut-off-refuses-writes`, `tryagain-not-applied`, `diskfull-not-applied`, `moved-not-applied` |
| Transactions and scripts are atomic, and guards and `WATCH` hold. | `atomic-and-intact`, `aborted-not-applied`, `failed-script-wrote-nothing`, `guard-*`, `watch-*`, `lost-watch-is-refused`, `split-*` (for requests that span partitions) |
| A `ONCE` id runs once, and gives its first outcome. | `applied-once`, `once-same-outcome`, `once-reuse-is-an-error` |
| A connection's requests keep their order, even after `UNKNOWN`. | `pipeline-order`, `order-after-unknown`, `replies-in-order`, `bare-read-in-its-turn` |
| A forged token, or one for writes that were given up, is refused. | `bad-token-refused`, `token-from-the-future`, `connection-is-told-once`, `good-token-accepted` |
| Commands give Valkey's replies. | `cabinet-matches-valkey`, `pantry-matches-valkey`, `contents-match-the-order`, `documented-errors` |
| Keys and fields expire neither early nor late, and stay gone. | `never-expires-early`, `expires-*`, `expired-stays-gone`, `pantry-*`, `field-*` |
| A send runs once and in order, and only if its write commits. | `send-*`, `sends-keep-their-order`, `failed-send-is-listed-once` |
| A feed has every write in order. Queues and groups lose no job. | `feed-*`, `gap-has-a-cause`, `popped-once`, `blmove-loses-no-job`, `group-*`, `pending-until-acked` |
| An erased user stays gone. | `erased-stays-gone`, `erased-id-gets-erased` |
| A message comes at most once, and in its partition's order. | `message-at-most-once`, `messages-keep-their-order`, `publisher-keeps-its-order` |
| An abort, a refusal or a `ONCE` repeat publishes nothing. | `message-only-if-committed`, `refused-message-is-not-sent`, `message-at-most-once` |
| A subscriber gets all that follows its confirmation, or is closed. | `subscriber-misses-nothing`, `subscriber-hears-or-is-closed`, `cut-off-closes-subscribers`, `subscriber-outlasts-a-failover` |
| A message's write can be read through any process of the subscriber's region. | `message-can-be-read` |
| A split finishes by itself, refuses keys only briefly, and keeps all of the above. | `doubling-finishes`, `doubling-refuses-briefly`, `every-shard-is-there` |
| Pins hold. The client port never redirects. | `pin-holds`, `bounded-or-pinned-stays`, `client-port-never-redirects`, `moved-names-its-slot` |
| A request is answered in 1.8 s. | `answer-within-1.8s`, `answer-behind-watch-in-1.8s`, `answer-late-on-busy-host` |
| The cluster recovers with no operator, and no process exits. | `recovers-by-itself`, `serves-everything-again`, `lost-region-needs-nobody`, `order-ends-the-wait`, `no-process-exits` |
| A dead region's users are served in 3 s. Mild faults refuse nothing. | `taken-over-in-3s`, `others-never-refused`, `one-of-two-back-serves`, `one-disk-costs-seconds`, `cut-link-refuses-nothing`, `drained-region-serves`, `sigterm-is-unseen`, `calm-refuses-nothing` |
| One full region stops nobody. Beyond that, only growth is refused. | `one-full-region-is-spared`, `full-disks-*`, `diskfull-*` |

## Before the last fix

These ran on four to eight cores of a crowded host. Every run had a split or more.

| Seed | Commit | Shards | Requests | Faults | Broken |
|---|---|---|--:|--:|---|
| 8001 | `6e60427c` | 3 to 6 | 459,861 | 3 | A new rule was wrong: it looked for fields whose write had been refused. |
| 8002 | `6e60427c` | 3 to 6 | 239,079 | 2 | None. Six forged records could not be made, as their kinds of client were left out. |
| 8102 | `6e60427c` | 2 to 8 | 1,060,645 | 11 | None |
| 8201 | `6e60427c` | 2 to 8 | 310,385 | 14 | None |
| 8202 | `6e60427c` | 1 to 8 | 321,825 | 11 | **Three messages came out of order.** |
| 8204 | `6e60427c` | 2 to 8 | 260,067 | 35 | Two answers took 1.84 s: a write of 5.6 MB, and a refusal just after a power cut. |
| 8103 | `53abf1fb` | 3 to 6 | 996,760 | 10 | Two answers took 2.0 and 3.1 s, in pipelines of over 500 kB, which [get a second round](../bugs/load/late-answers.md#two-causes-that-need-no-shortage-of-processors). |
| 8301 | `53abf1fb` | 1 to 8 | 392,439 | 10 | Six answers took up to 2.6 s. Their node logged that it had stood still for 2.2 s, and a sync as long. |
| 8303 | `53abf1fb` | 2 to 8 | 318,852 | 6 | None |
| 8304 | `53abf1fb` | 2 to 8 | 520,740 | 117 | None |
| 8401 | `d6cd4bdf` | 1 to 16 | 172,097 | 16 | None |
| 8402 | `d6cd4bdf` | 3 to 6 | 268,763 | 3 | None |
| 8501 | `0dea49d5` | 3 to 12 | 615,904 | 5 | None |

**The messages out of order were a real bug.** A region was cut off during a split. As it caught up, a new subscriber to a pattern heard a channel's new messages from the new shard, mixed with older ones from the old shard. `d4bff4cb` mends it. `events/split_reorders_a_patterns_messages.py` failed three times of three before that, and has passed since, also with slower links and four nodes in a region.

**These runs missed a loss.** All their commits could [skip slots in a split](../bugs/replication/a-former-movers-step-skipped-slots.md), which the simulation found in about one seed of 10,000. So a few dozen splits that pass say little about races that rare, and do not prove that fix.

A script also tried the new way in which `restore --on-nodes` leaves a shard to its command. The backup spanned a split, and had hashes of up to 19 MB with expiring fields. It was restored into 1, 3 and 4 shards while a node was killed, and once the command too. All four restores that finished were exact. A fifth rightly refused to end without `--others-stopped`, as its first run had been killed.

## Not checked

- **Speed and size.** The load is some thousands of requests a second on megabytes of data, so a split's copy takes seconds. Nothing here speaks for the 80 ms, a threefold burst, or 10 million partitions.
- Backups, imports, exports, upgrades, history buckets, adding and removing regions, and erased bytes in files.
- Real client libraries, TLS, users and rights. Only subscribers use RESP3.
- Wrong clocks, and anything that takes over five minutes, such as the expiry of a `ONCE` id.
- Slow subscribers, `PUBLISH`'s count, and the order between two channels of one partition.
- Scripts' limits, `EVALSHA`, trimming and claims, the order of waiters, and feeds' snapshots and retention.
- Real power cuts. Only the runs on loop devices lose what was not synced.
