# Two copies of a user's values outlived their erasure

Both were found by reading. An erasure reaches one partition and the feeds' entries, so any value that the cluster copies elsewhere escapes it.

## A feed that was read under a ONCE id

The reply was stored for a day in the stream's partition, and in backups, from which a whole restore brought it back.

| Option | Against it |
|---|---|
| End each scrub with an erasure marker in the stream's partition | Backups keep the reply. Every erasure also voids the other replies there. |
| Store `ERASED` in place of such a reply | A repeat gets an error, which breaks the promise of `ONCE` only when something has already failed. |
| **Refuse the read** | A reader has to use pending entries, as on Redis. |

`TestNoStoredReplyHasAFeedsValues` tries groups, ranges, `XINFO` and a script.

## Failed sends

`homestead:send-errors` kept each failed command for good. Scrubbing it like a feed would need a write in that one partition for every erasure, and a rule in restores.

A failed send now goes back to a stream in its sender's partition, which erasures, backups and restores treat as any other key. The sender then lists it in the cluster's stream, without values. That costs a failed send one more delivery. It also lets a worker refund and delete the entry in one transaction, which it could not before.

A key such as `a}b` is a partition that no other key can join, so it cannot send. `TestAnErasureReachesFailedSends` includes a send that is on its way back during the erasure.
