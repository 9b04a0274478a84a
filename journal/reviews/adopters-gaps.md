# The audit trail, pub/sub and the carts' commands, against what was asked

A model that wrote none of these features ran each thing that had been asked of them, and then fixed what was missing. Nobody has reviewed those fixes.

| Asked for | Run | Result |
|---|---|---|
| Sign-ins, refusals, exports, erasures and orders name their user, and no secret | `access/no_audit_trail.py` | Passed |
| No name forges a line, and no flood fills the disk | `TestNoTextForgesALine`, and two floods | Only the trail's own package had been flooded. 10,000 failures through sockets now take under 20 kB, and each is counted. |
| `erase = false`, and clients' certificates | `access/audit_file_and_certificates.py` | Passed. But a home of v0.8.0 let a script evade the first, so [such scripts are now refused](../decisions/audit-trail.md#erasures-in-scripts). |
| Pub/sub's commands, in both protocols, and messages that go with their writes | `events/no_pub_sub.py`, `TestPubSubAgreesWithValkey` | Passed |
| Order and loss under faults | `TestMessagesComeInOrderOrTheirListenerFails` | Seeds 1000 to 1199 passed, with filters. |
| Only a slow subscriber is closed | A burst beside many stalled ones | [Failed, and is fixed.](../bugs/events/stalled-subscribers-close-the-others.md) |
| No cost while nobody subscribes | A profile of the shop, with 167 s of samples | Noting each applied entry took 0.03 s, and looking for pushes 0.03 s: 0.04% together. There is no listener, and so no request or frame. |
| 100,000 subscribers and 50,000 messages a second, beside Valkey | `BenchmarkPubSub` | [Measured.](../../docs/contributing/costs.md#pubsub) It showed that every process got every message, so [leaders now filter](../decisions/pubsub.md#filtering-at-the-leader). |
| A message within a write's wait and the one-way trip | The same, for each pair of regions | The far regions missed that by up to 60 ms at p99. [All pairs now meet it.](../decisions/pubsub.md#between-regions) |
| Socket.IO's three adapters, Celery and asynq, while their home is killed | `test/clients` | Passed. Celery needs one setting, which the manual gives. |
| Fields' expiry, through imports, exports, backups and feeds | The differential test, `TestFieldsKeepTheirDeadlinesWhereverTheirHashGoes` | Passed. `import --follow` amid 9,000 expiries had not been run, and passed too. |
| `FLUSHALL` and `KEYS` only in `dev`, `arch_bits`, `--rtt`, and advice for rueidis | `user/small_commands.py`, and their Go tests | Passed |
| The notes' volume, and a missing claim | Two scripts, one with a real API server 1.34 | Passed, with at most 403 syncs a second of 600. |
| Data in one legal area | Read in the README and the manual | There |

Pub/sub had no metrics, and now has four.
