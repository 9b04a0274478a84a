# A repeated `found` started used shards empty, on a folder from amid the founding

**Found by** a model, following a lead that a repeated order might skip a `vouch`. What it skipped was worse: the wait for `start-empty`.

**How it showed.** In the simulation a founding is interrupted, and the founder's folder from that moment is kept, as one beneath a mount point or a snapshot would be. The founding is finished, and a write confirmed. After a power cut the founder starts on the kept folder, and the others on empty ones, or on their own from that moment. Status asks for `found`, which is meant to be safe to repeat. It started every shard empty, and the cells served without the write, in all four variants.

**Cause.** Only folders said whether the founding was finished. The [earlier fix](founder-lost-its-disk.md) distrusted every node's "unfinished" but the founder's own.

**Fix.** Each machine notes the record before a folder gets it. A node whose machine has seen the founding finished takes it for finished, in any folder, and its cells refuse the founder's calls. The founder believes an unfinished folder only if its machine has the same record.

| Option | Verdict |
|---|---|
| Only "the machine has seen it finished" | The founder's folder may be on a new machine, as may all the others. |
| Only the founder's rule | Its first machine may come back, after another has finished the founding. |
| An entry in the machine's roster | That is kept by the folder's path, and its first entry must follow [the marks' verdict](a-replaced-note-keeps-its-id.md). |

**Cost.** If the founder restarts amid the order on a machine that keeps no notes, or on another one, the shards that had not begun wait for `start-empty`.

**What nobody can tell.** If the founder's first machine comes back with its folder and its note, and no other machine has seen the founding finished, every bit is as it was amid the founding.

**The lead's other half,** an order that exits with 0 while status still waits, is what a founder says once it cannot rule out that the founding was finished. The reply points to status.

**Tests.** `TestAFolderFromAmidTheFoundingLetsNoOrderStartAUsedShard` and `TestAMachineRemembersAFoundingInAnyFolder`. Two older tests of stand-ins now lose the notes first, so that they still try the survey's own rule.
