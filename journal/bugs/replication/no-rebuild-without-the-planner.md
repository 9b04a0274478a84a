# Nothing was rebuilt while one cell lacked a quorum

Found by a model, testing the logs.

## How it showed

Two nodes of six died that were both in the cell of the directory's shard. The cells that had lost just one member were never rebuilt, and `nodes drain` moved nothing.

## Cause

Only that cell's leader planned, although the record could still be written through another region.

## Fix

The planner is the leader of the first cell, counting from that one, that has at most one member down. Two that plan at once do no harm.

## Cost

None.

## Tests

`TestAnotherLeaderPlansWhileTheRecordsCellLacksAQuorum`, in `directory`.
