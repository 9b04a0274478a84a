# Marks vouch for an old disk whose machine was reverted with its memory

**Found by** the review of [clocks](../../decisions/clocks.md#snapshots-with-memory). **Open**, as no fix is possible from within the cluster.

**How it shows.** A and C confirm a write with another region, while B is down. C and that region go dark. A is reverted to a snapshot from before the write, memory and all. A and B vouch for their cell, and serve without the write. `TestRevertedMachineVouchesForNothing` plays that, and is expected to fail.

**Why nothing can tell.** Take a second run, in which A is only suspended at the moment of the snapshot, and no write is made. A resumes at the same moment, with the same disk, memory and clocks. B and every region that answers have seen the same messages, as the write's came from and went to those that are silent. In the second run the cell must serve: one node and one region are down, and nothing is lost. So any rule that waits in the first run stops every cell that fails over while a region is dark.

| Weighed | Verdict |
|---|---|
| No marks | A node that is running in the snapshot never looks at them. It votes with an old log all the same. |
| Ask every region before each new leader serves | That is the rule above. |
| Take each step of the clocks for a revert | Done at a start. A machine's clocks may be reverted with it. |
| The hypervisor's generation id | Only some have one, and it comes after the machine has begun to run. |

A machine that is cloned with its memory is the same fault, with the original still running. Whichever of the two a peer hears has every secret and number that the other has.

The manual therefore says to reboot such a machine before it reaches any other node.
