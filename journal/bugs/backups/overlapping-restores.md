# Two runs of one restore got in each other's way

**Found by** a model, testing backups, with `test/faults/restore/restore_advises_deleting_its_own_keys.py` and `stopped_second_run_leaves_users_fenced.py`, and by reading.

**The problem.** One run took the other's keys for a client's, and advised deleting them. A second run that was stopped left finished users fenced. It could also leave a whole collection listed as loading, which a later restore of other keys would drop as it took a fence over.

**The cause.** Each run assumed that no other was in its shard.

**The fix.** The [cluster's fence](clients-meet-a-whole-restore.md) has replaced the search for clients' keys. A user's fence goes up [once for all runs](late-step-leaves-a-user-unfenced.md). A takeover drops the listed members only if it replaces all of the user's keys.

**The cost.** After a killed restore with `--match`, the members that had no key yet stay until the user is erased.

**Test.** `TestAWholeRestoreKeepsClientsAway` and `TestATakeoverDropsNoMembersOfAKeyThatStays`.
