# One batch of 52 kB made a node keep gigabytes of replies

**Found by** a model, testing [the budget for replies](bug-reading-client-cut-off.md) on real processes. No release had it.

**It showed** when a client sent 40 `GETEX`s of a short value and 1,500 of 2 MB, and did not read. A node with 256 MiB of `memory` held over 2 GiB.

**Cause.** The short replies gave a wrong forecast, so the whole batch was let in. The leader refused most of it for overload, and the connection sent those calls again, round after round. Only a call's first start checked whether the node was at twice its budget.

**Fix.** Both starts make the same check. In three runs the same batch peaked at 290, 318 and 560 MiB, where twice the budget is 256.

**Cost.** The rest of such a batch gets `TRYAGAIN:`, and has not run.

**Left.** Calls that are under way when the node reaches twice its budget still bring their replies: up to 32 for each connection that has no forecast, or one round after a wrong one. Holding each round to the connection's share, by its forecast, is untried.

**Test.** `TestWritesThatReturnDataAreNotSentAgainByANodeThatIsOverrun`.
