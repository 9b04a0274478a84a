# One batch of 52 kB made a node keep gigabytes of replies

**Found by** a model, testing [the budget for replies](../clients/reading-client-cut-off.md) on real processes. No release had it.

**It showed** when a client sent 40 `GETEX`s of a short value and 1,500 of 2 MB, and did not read. A node with 256 MiB of `memory` held over 2 GiB.

**Cause.** The short replies gave a wrong forecast, so the whole batch was let in. The leader refused most of it for overload, and the connection sent those calls again, round after round. Only a call's first start checked whether the node was at twice its budget.

**Fix.** Both starts make the same check. In three runs the same batch peaked at 290, 318 and 560 MiB, where twice the budget is 256.

**Cost.** The rest of such a batch gets `TRYAGAIN:`, and has not run.

**A second round.** That still let each round bring all that the home could do in 1.7 s, so the peak went by the machine's speed. Two changes bound it:

- A round has only as many calls as fit in the connection's share, by the forecast, and none starts while unread replies fill that.
- The first round cannot be taken back, so the home counts what it has answered to the connection since a dear write came. It refuses that write at 64 MiB if it is part of a bulk load, which sends it again, and otherwise at 256 MiB.

The same batch now peaks at 68 MiB, and 40 such clients at 315. Starting slowly, with twice as many calls for each reply, was rejected: enough short replies defeat any forecast.

**Its cost.** Such a batch goes on 64 MiB at a time. A short pipeline's writes past 256 MiB of replies get `TRYAGAIN:`.

**Left.** The count is each shard's own. Replies under 128 KiB are not dear, and only the window on calls bounds their first round.

**Tests.** `TestWritesThatReturnDataAreNotSentAgainByANodeThatIsOverrun`, `TestABatchIsSentAgainOnlyAsItsRepliesHaveRoom` and `TestWritesThatWaitTogetherBringOnlySoMuchOfReplies`.
