# A few hung clients kept a node's buffers for good

## What happened

Four clients each wrote once, asked for 200 MB, and stopped reading. The node then refused every other client's read of a 1 MB value, for all the 150 s that `clients/stalled_writers_keep_the_buffers.py` waits. Without the write it closed them, and served again after 31 s.

## Cause

A connection that has written [is never closed](../../decisions/no-cause-to-resend.md), and each may hold 64 MiB of replies. The smallest budget is 128 MiB. Only an operator's `CLIENT KILL` ended that.

## Options

| Option | Against it |
|---|---|
| Close such a connection when memory is short | Its client sends the pipeline again, which the rule is there to prevent. |
| Shrink each connection's share as the budget fills | It only takes a few more clients. |
| Refuse, afterwards, only the reads among its replies | Every reply would have to carry what kind it is, on the path of every request. |
| **Put `UNKNOWN` in place of its large replies** | A write's reply is lost, such as a popped element. But closing lost it too, and this client is told. |

That happens only once the client has taken nothing for 30 s, and only while the budget is exhausted. One that waits behind another in the line for the budget is spared: the first version forgot that, and `TestAWriterIsKeptHoweverLongItWaitsInLine` caught it. Short replies and errors stay, and what is left is compressed. `TestAWriterThatTakesNoRepliesGivesUpTheirMemoryOnceOthersNeedIt` is the gate.

## What is left

The reply that is partly sent must stay. So it now takes 128 hung connections, each amid a reply of 1 MiB, or two amid the largest.

RESP has no way to cut a reply short. So the node can only keep the rest, or end the connection. It cannot know whether the client is dead or will read on, and one that reads on and meets the end sends its pipeline again. Keeping the rest on disk was [tried and taken out](../../decisions/no-cause-to-resend.md), as a slow disk then made pipelines run twice. `TestAWriterThatStallsAmidAReplyGivesUpItsMemory` is expected to fail.
