# A second reading of the tests that changed since v0.8.0

Each change was read by a model that had not written it, and compared with what the test asked before.

## With the fixes of losses

| Tests | Verdict |
|---|---|
| Consumer groups, in `command` and the Go client | Stricter. Every resumed group must now get `GAP`, and three expected failures are plain tests. |
| Sends around an erasure | They wait out the 2 s in which an erased tag now takes no send. That is the new rule, and the send before the erasure must still fail. |
| Another cluster's backup | As strict. Each case that was once restored or guessed must now be refused, and the keys are read afterwards. |
| The backup that is restored into another shape | As strict. Each moment goes into a new cluster. |
| `marks` | As strict. Ids are compared with the real ones, and a deleted note is a new case. A new container on one boot now counts as moved, which is the fix's cost. |
| A flipped bit in a folder's identity | Slightly looser. The one flip that spells a later format is refused and no longer mended. |
| Saved clusters up to format 5 | Their tokens must now be refused, where they had to pass. Their data is checked as before. |
| ioredis's prefix | Stricter. It covers sends, and has no expected failure. |
| `TestClusterClientsGoStraightToLeaders` | **Weaker.** go-redis and rueidis poll the slot map in it. On their defaults they now take a hop, which the known issues list. |

## Three older scripts that seemed to ask for less

| Script | Verdict |
|---|---|
| `links/names_move.py` | It no longer asks a gateway to serve while name servers are silent, and forbids it to reach the old addresses instead. That is safer, and `links/restart_needs_the_name_servers.py` keeps the lost half as an expected failure. |
| `clients/ioredis_timer_turns_back.py` | ioredis 6.2 may be turned twice without cluster ports, and not once. No transaction may run unguarded, as before, which is what the script is for. |
| `operator/unwritable_cache_blames_the_last_folder.py` | A node must now stay out while its cache is read-only, where it had to catch up. That is less available, and in the known issues. It still needs no order after the power cut, and now also checks the writes. |
