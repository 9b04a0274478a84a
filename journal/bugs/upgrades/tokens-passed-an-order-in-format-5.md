# In format 5, a token passed after its writes were given up

**Found by** a model, reading the code for upgrades.

**Cause.** A token drops its entry for a shard after 3 s of use on others, as [its date](../replication/token-outlives-its-writes.md) stands in for that. But format 5 has room for the date neither in a call nor in a log.

**Fix.** Until format 6, a token keeps its old entries for as long as they fit. The shard then refuses it by its marks.

**Rejected.** Refusing such orders in format 5. The upgrade cannot be finished while shards wait, so nothing could end the wait.

**Cost.** During an upgrade from v0.6.0, the token of a session that uses many shards grows toward its limit of 1,024 bytes.

**What is left.** A token holds about 17 shards, and a process of v0.6.0 still drops entries. So does this release once the upgrade is finished, although an order from before then has no date. To end all sessions after such an order, replace the token key.

**Why it stays.** Once v0.6.0 has dropped a shard's entry, the token says nothing of that shard, and has no date. A session that began after the order can have just such a token. So the one cannot be refused without the other, and a leader that runs v0.6.0 refuses neither.

| Weighed, to end such sessions when the upgrade is finished | Verdict |
|---|---|
| Keep the order's date in the leader's memory | The upgrade restarts that leader. |
| Take the date from `Lineage.Declared`, which format 5 stores | Orders that lose nothing set that too. And it comes from one machine's clock, so a wrong one would refuse all sessions for good. |
| Mark the order in a bit of the lanes' epochs | It works only if the leader that took the order was upgraded already. |

**Tests.** `TestAnUndatedSessionKeepsTheEntriesThatFit`. `TestAnOrderInFormat5EndsEveryOlderSession` was expected to fail.

**Since then.** No cluster runs in format 5, and one that leaves it [gets a new founding](../../decisions/restoring-in-place.md), which ends all its tokens.
