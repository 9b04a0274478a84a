# A limited user got another's reply, counted all keys, and moved whole partitions

A model gathered these from the manual and [the journal](../../decisions/live-credentials.md).

**Another's stored reply.** Patterns are checked against a request's declared keys, and against others only as a script runs. A repeat under a `ONCE` id runs nothing. So the id and the script were enough to read a reply that rested on forbidden keys.

From format 7, the digest of such an outcome says whose it is. Another user with patterns gets `NOPERM`, which says that the commands have run. Going by the patterns would have refused the same user after a change of those. Storing the keys would have kept their names for a day. The cost is that other commands under one id are now told apart by 40 bits, and not 64.

**Counts.** `DBSIZE` and `INFO keyspace` now need the pattern `*`, and a plain `INFO` gives -1.

**Moves.** `HS.MOVE` needed only one key of the partition. It now needs patterns that cover them all, such as `*{ann}*` with `ann`. A first version forgot the key that has no tag.

**Tests.** `TestALimitedUserGetsNoStoredReplyFromOthersKeys` and `TestALimitedUserNeitherCountsNorMovesOthersKeys` in `internal/redis/command`.
