# The release's fresh seeds

`TestSeeds` ran on seeds that no earlier run had used, at the lowest priority beside other work. That left them little processor time, so far fewer ran than the 100,000 that were planned. None lost a write or gave a wrong answer. Some bugs show in only one seed of 200,000, so that rules out little.

| Code | From seed | Seeds | Failed |
|---|--:|--:|--:|
| 1a3eee8e | 20000000 | 18,000 | 2 |
| 4cb82270 | 23000000 | 15,000 | 0 |
| d4bff4cb | 26000000 | 14,000 | 1 |
| b4df48ab, the final code | 27000000 | 2,400 | 0 |

The two tests of splits ran 12,300 more, of 20,000 that were planned, and 2,500 of those on the final code. One found [a recovery that never ended](../bugs/replication/recovery-froze-and-thawed-for-ever.md). One among some further seeds found [a loss](../bugs/replication/a-former-movers-step-skipped-slots.md). Both are fixed, but at that rate a bug as rare could well be left.

## Seeds that failed

| Seed | Code | Complaint | Cause | Outcome |
|---|---|---|---|---|
| 20013036 | 1a3eee8e | One node's fault held users up for 5.05 s, where 5 are allowed | The check's. It timed a new member's copy, and no user waited. | The check is replaced. |
| 20017176 | 1a3eee8e | The same, for 8.8 s | The same, from a disk that took 1.2 s. No request failed. The slow node also got its lead back for a second, once its rest was over. | It passes the new check, whose requests show the slow disk sooner. |
| 26008850 | d4bff4cb | A cell was still moving after 30 s | It needed 30.16 s, of which it spent 19 [fetching batches of 1 KiB](../bugs/replication/small-batches-slow-a-recovery.md). | Open |

## A check that timed a copy

A leader's disk came to take 775 ms, just as a new member began to copy the shard from it. The lead left after 2.1 s, and the copy ended after 4.8. The check sent no request until every replica was ready, and counted all that time against the users.

It now begins once the voters are ready, and goes on sending until the new member is too. A request that fails meanwhile starts the count again, and so does a cell that loses its leader or has a voter waiting. So it no longer asks that a copy ends within 5 s, but within 30, and it does ask that users are served during it. In that seed all 864 requests succeed.

A seed in which no new member waits runs as before. 900 fresh seeds of lasting faults pass. With the rule removed by which an ill leader gives way, the old check and the new fail the same 9 of 150.
