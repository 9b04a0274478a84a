# Giving up headers

## The problem

A key without a tag is a partition, and its first write stores a header to say where it lives. Sessions, locks and rate limits expire, and their headers stayed, in twelve copies, for ever.

Deleting one looks easy, but three things rest on it:

- It routes. Without it, the partition is in the lane that its name or hash picks.
- Its count of moves is the high half of the epoch that `HS.HOME` shows, which is promised never to fall.
- That count tells a home that a request is stale. A sender that sees a handoff sends its write again, to the new home. If the partition later came back with the same count, the first copy would run too.

## The route

| Option | Verdict |
|---|---|
| The present home deletes it | A handoff with nothing to show for it. The first lane's entries must be applied after it, and their owner learns that from the header. |
| **An ordinary handoff to the first lane, whose owner deletes it** | One more entry for three keys in four, and the deletion changes no route. Merges needed no change. |

Neither step needs the partition to be empty. So the sweep can look without a lock, and the simulation does it to partitions that are full and busy.

## The count

| Option | Verdict |
|---|---|
| Start again from 0, once requests must have expired | The epoch falls. And a sender that lags can send an old count with a fresh deadline. |
| Take the count from the date | An epoch that rests on clocks. |
| A floor for each lane, in the cell's state | It is not read together with the header, so a read could see it too late and the epoch fall. |
| **A floor for each slot and first lane, stored as a header** | Read under the same lock, and copied and merged like any partition. At most 16,384 for each lane. |

A floor rises for all the partitions under it, with no handoff for their senders to see. My first thought was to ignore a request from below it, as for any stale one. Its sender would wait for ever, which the model shows. Refusing them all is safe, but gives `TRYAGAIN` to whatever is in flight at each rise. A second, lagging floor in the store would have made giving up take three steps. Instead the owner remembers what it gave up in the last 2 to 4 s, and so knows that any other partition has stayed. Only a request older than that is refused, and no clock bears on safety.

Partitions that are named after a region have their own floors, so that expiring sessions do not move users' epochs.

## When

Giving up at once would send a user whose only key is a cart back to a far lane between two visits. So the partition must be unused for 30 s, as far as the policy on moves remembers. A pin is kept for ever.

The model has 8.6 million states for six entries. Without floors, without that memory, or without ordering the deletion after the handoff, it finds a write that runs twice or regions that disagree.
