# A second reading of the tests that changed for the release

A model read each test, script and checker that was changed, replaced or deleted after 1a3eee8e. It had written none of those changes. A verdict comes from reading, unless it names a run.

| Commit | What changed | Verdict |
|---|---|---|
| 55d0a819 | `TestAGatewayServesThroughSplits` counts its streamed writes | Stricter. |
| 9b1b7828 | `TestAPaceDoesNotStayAtItsLeastInVain` settles for 5 s again, and not 10 | Stricter. |
| 19712fbc | The fixed seeds must draw stalls | Stricter. |
| 225b058a, b00433d0 | Scripts build a static program, and fetch earlier releases' modules | Only their set-up differs. |
| 858624b3 | Two scripts of regions that move and return begin with their first machines' notes | As strict. Their faults and checks are the same. |
| 252dd1bf | A line of `failing.txt` stands for one variant | Stricter. Each line there and in `quick.txt` names a case that runs. |
| 57bf96be | `feed_gives_up_on_silent_logs.py` is deleted | Covered, though no longer on real processes. With the wait for silent replicas taken out, `TestAFeedWaitsForSilentReplicasThatMayHaveItsChanges` fails, with 598 of 3,000 changes. |
| de1ce6a5 | The 5 s that one node's fault may last no longer count a new member's copy | **Weaker in one case, which is mended.** See below. |
| 29b84035 | The scripts' client takes a reply that is cut short for a broken connection | As strict. It read such a reply as another. |
| 469c264a | The planned steps excuse a pair of writes that ioredis sent to two masters | **It asks less, by one documented trap.** See below. |
| 2ae6cf6b | `TestRefusalsRepeatAndReorderNothing` runs beside other tests | Its load and checks are the same. |
| 2be482ba | The expected failure of `idle_client_meets_moved_leads.py` is now `--equal --held` | Stricter, as `--equal` and `--held` alone must now pass. |
| 86aed49b | A helper of the tests of huge pages is shared | Its check is the same. |
| 0ce25af9 | An expected failure whose trial is void fails the run | Stricter. |
| 0dea49d5 | Six scripts ignore errors as they delete a cache folder, and one dials from other ports | As strict. The cut moved with the ports. |
| 13a926a6 | `TestADiskThatWasTooSmallCatchesUpOnceTheDataFits` has a third case | Stricter. The first two run as before. |
| e8cb2098 | Three pinned examples of format 8 are written anew, as a split's step has another field | As strict. No example of a released format changed. |

## An outage amid a copy

The new check began its count again only at a failed request. But it sends none while a cell has no leader, or has a voter that waits. So such a spell was not counted if it began during the copy, where the old check had counted it. Now it is. The two seeds that led to the change still pass, as do 427 others of lasting faults.

A copy used to be given extra time for large values, beyond its 30 s. In this check it gets less of that, which is stricter.

## Two masters

The old test failed for [a trap of ioredis](../bugs/clients/idle-ioredis-gets-two-masters.md) that Valkey Cluster shares, and so asked for more than the manual promises. Now two neighbouring writes may change places if the client sent them to different nodes, while it had two masters and had dropped their slot's node when idle. Loss, repeats and any other order still fail.

The excuse has no limit on its count. So it would also hide a slot map that always showed ioredis several masters. `TestIoredisHasOneMasterAndRoutesByTheLeaders` and `TestAClusterClientsScanGivesEachKeyOnceOrIsRefused` guard against that.
