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

## An outage amid a copy

The new check began its count again only at a failed request. But it sends none while a cell has no leader, or has a voter that waits. So such a spell was not counted if it began during the copy, where the old check had counted it. Now it is. The seed that led to the change still passes, as do 427 others of lasting faults.

A copy used to be given extra time for large values, beyond its 30 s. In this check it gets less of that, which is stricter.
