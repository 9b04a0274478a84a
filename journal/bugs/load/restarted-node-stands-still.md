# A node that had just restarted stood still for five seconds

**How it showed.** `homestead verify --seconds 40 --seed 1`, built with the race detector, found a healthy node that did not answer within 1.8 s. One to four seconds after its start, a node logged `the process stood still` every 1.00 s, for five to eight seconds, and its cells lost their quorum. No write was lost, and no answer was wrong.

**Wrong guesses.** The first failure came at a load of about 250 on 32 cores, and I put it down to that. Then the steps of exactly a second suggested a wait with a timeout, and the suspects were reactors' pauses, the pacing of background work and the C library's single arena. But the steps are the warning's own: while one reactor is stuck, other goroutines notice a missed beat once a second.

**Finding it.** A dump of all stacks at each warning. In 62 of 68, a reactor was in `DrainBacklog`, for a replica that was about to lead, and nearly always just past a lookup in a slot's index.

**Cause.** Since f893b843, a follower [sorts its deferred writes](../../decisions/keeping-a-write.md) by slot and by some bits of each name's hash. Those were the top bits, which also give a name its place in the slot's index. That index is probed linearly, and doubles as it fills. So a slot's new names all went to the start of an index that was still small, and each walked past all those before it. It takes many new names in one slot, as when a restarted node replays its log, or a large collection is filled.

Every build had it. The race detector only made each probe dearer. A follower's worker took that long too, at any time.

**Fix.** The backlog sorts by bits that the index does not use, which `table.SortKey` picks.

| New names in one slot, without the race detector | Before, ms | After |
|---|--:|--:|
| 10,000 | 33 | 3.4 |
| 30,000 | 400 | 7.1 |
| 130,000, which is a full backlog | 4,730 | 37 |

Each is one run on a crowded host.

**Cost.** A large slot's index is no longer walked in order. Its places are loaded ahead in any case.

**Elsewhere.** Nothing else fills an index in the order of its places. A resize has the full size from the start, and the sweep that evicts already takes a scattered order, for the same reason.

**Test.** `TestABacklogOfNewNamesSpreadsOverTheIndex` bounds the longest run of places in use.
