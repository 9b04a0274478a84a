# One stream that took nothing held up all feeds

**The problem.** A shard has one pump for all feeds, which stops reading its log once it holds 4 MiB. A stream whose shard was down filled that, and every other stream then stopped too. If the outage outlasted the logs, they all got a gap. In `TestADeadStreamHoldsUpNoOther`, the healthy feed had 85 of 305 changes after two minutes.

| Option | Against it |
|---|---|
| A pump for each feed | Each reads and decodes the whole log, and a feed's other streams still stop. |
| A stored cursor for each stream | A shard's progress would grow to 16,384 cursors, written each second. |
| Skip the stream, and rewind the pump when it is back | The others wait through the whole second reading, and share its gap. |
| **A second pump for the streams that are stuck** | Those still wait for each other. |

A stream is handed over once it has failed for three seconds and the pump holds 1 MiB. The second pump starts from the stored progress, as any new pump may, so nothing new is stored or sent. Progress goes only as far as both have got. Once they have read to the same entry, and the streams take changes again, the first takes them back. A gap that the second meets is given to its own streams alone.

Only the replica on duty does this. The other eleven step in whenever progress stands still, and would otherwise each repeat every append for as long as the outage lasted.

**What remains.** If duty changes hands during such an outage, the new pump reads again from where the stuck stream stopped. The healthy streams wait for that, and get a gap too if no log goes back so far.
