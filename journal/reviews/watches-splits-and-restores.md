# Watches, shared waits, splits and restores, tried on real nodes

A model that wrote none of it read the changes from `988cb8cf` to `04ee13e7`, and aimed scripts at what it doubted. Most ran on `eaf8f3b7`, several at once on four cores of a crowded host. **No write was lost, no answer was wrong, and no node crashed or hung.** Two bugs are open, and only their scripts are kept:

- [Pruning keeps a killed writer's journal](../bugs/backups/prune-keeps-a-killed-writers-journal.md), as [the last review](quiescence-journals-and-followers.md) suspected.
- [A stop makes the refusal of a parted transaction late](../bugs/clients/a-stop-delays-a-parted-transaction.md), in v0.8.0 too.

## What was tried

| Subject | Trial | Checked, and right |
|---|---|---|
| `WATCH` with real libraries | ioredis, redis-py and go-redis, standalone and in cluster mode, with rivals for each key. One run had five nodes a region, and one was upgraded from v0.8.0. Both had kills, stops and pauses. No two callers shared an ioredis. | 56,230 attempts, of which 36,039 committed. None ran unguarded or twice. |
| Unawaited writes | The cluster clients of ioredis and node-redis, through 45 stops, starts and pauses, some 0.3 s apart | 337,138 pushes in order |
| `MGET` from plain reads | Pipelines of up to 300 requests with writes among them, at nodes and gateways, through 8 faults | 296,879 `MGET`s and 173,102 `GET`s kept their sessions. 217,958 values were checked against the 2 s. |
| Shared blocked reads | 98 workers on shuffled subsets of lists, sorted sets, streams and groups, through 14 faults | 1,355 jobs, none lost or given twice, and 2,610 nils. Three workers hung in the first run, as the script sent on connections that had closed. None did once it reconnected. |
| Wrong clocks on idle shards | 31 steps of 6 s to 55 hours, on one or two nodes or a region, some with a kill or a pause | 21,915 reads and repeats of `ONCE` ids. No key expired early or late, and nothing was refused. |
| Backups amid two splits | Exports and `backup create` without a pause, under writes, and a `--follow` that was then killed | About 45 exports against the writers' records. Two that spanned an order to split were refused. A whole restore from the dead writer's journal, into five shards of two regions with a node killed meanwhile, equalled its export. |
| Pipelines in a flood | 11 million writes in 35 s, beside go-redis's and redis-py's pipelines of up to 40,000 | 146 pipelines, mostly refused. Nothing ran twice, and nothing that was refused ran. It was not shown that the pace had begun. |

Storage's changes, elections and paced fetches were read, and met only by the recorder. Imports and pub/sub were not run.

## The recorder

Seven runs had 7,843,719 requests. They broke no rule of safety, but five broke one of time or refusals.

| Commit | Cores | Faults | Broken |
|---|---|---|---|
| `eaf8f3b7` | 4 | Handovers, and a split under kills and pauses | One answer took 2.32 s: the second bug above |
| `4cdf0bcc` | 4 | An upgrade from v0.8.0, back and again, and a blackout | Ten took up to 2.07 s. The four that were printed came as all nodes started, which is an open bug. |
| `77c8b888` | 4 | 76 of all kinds | One took 2.02 s, in a pipeline of 55 KB during a flood |
| `77c8b888` | 20 | Floods and bulk loads, with a kill or a pause | None |
| `04ee13e7` | 20 | Two nodes killed, twice | None |
| `04ee13e7` | 4 | 17 single faults, with 16 MiB of `memory` | Three requests for a feed's stream were refused around a cut link |
| `e7877c55` | 12, quiet | The same | One was |

Those last were `XREADGROUP` and `XACK`, which got "overloaded: large or long requests" after 1.4 s. The cause was [a scrub after an erasure](../bugs/events/scrub-holds-up-a-feeds-readers.md). In two further runs of six cuts each, side by side, `e7877c55` had one such refusal in 305,909 requests, and v0.8.0 none in 309,643. All five were for the same stream. That is too few to call it new, or to say it is not.

## Changed tests, read a second time

These changed after `9630f6cf`.

| Test | As strict as before? |
|---|---|
| `TestWhatAFloodLetsInIsQuick`, `TestRetriesKeepNoFloodGoing` | **No.** A flood may take 5 and 6 s to be noticed, from 1.5 and 3, as its onset is now later by design. |
| The benchmark's waits after a flood's onset | **No.** They leave out 6 s, from 2. The verdict still goes by the whole flood. |
| `TestMovingLeadsReorderNoWrite` | **No.** A lead rests for 6 s after each move, though it may now move while a link is slow. Quicker moves became an expected failure. |
| `TestNoTransactionRunsWithoutItsWatch`, `TestAStandInThatCanCarryItsLoadIsNotPaced`, `TestANodeThatIsCutOffTakesNoWatchAndNoFirstTransaction` | Stricter |
| `TestAnImportFollowsRandomCommands` | Yes. Its first four seeds now end in a full comparison, and two new ones cover the short one. |
| The script of wrong clocks and erasures, and the harnesses of lanes and pub/sub | Yes |
