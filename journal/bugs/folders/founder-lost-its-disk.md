# A repeated `found` did nothing after the founder had lost its disk

Found by a model, while it fixed [the loss of missing volumes' writes](missing-volumes-lose-writes.md).

## How it showed

The first node lost its disk amid the order. A repeated one reported a founded cluster, whose shards waited for `start-empty`.

## Cause

A founder that heard of its founding from others took it for finished. It could not rule out that the lost folder had finished it, and that the shards' writes were in folders that are missing.

## Fix

The id is now the roll call's nonce. A process that answered that call, and whose founding is still unfinished, has therefore never served. If every other node says so, the founder takes the founding as unfinished, and the order goes on.

One more restart at first undid that. But such a process has also kept all that it was given, and a write is on two nodes in each of two regions. So it is enough that no two regions each have two nodes that have restarted: some running node then has any write, and no shard that has one is started empty.

## Cost and limits

Such a founder waits up to a second for those answers. If two regions have each restarted two nodes, all four may be on stand-ins that have the id from a laggard, while their own folders have writes. The disks are the same in both cases, so status still asks for `start-empty`.

## Tests

`TestARepeatedOrderFinishesAfterTheFounderHasLostItsDisk`, `TestARepeatedOrderFinishesAfterALostDiskAndARestart` and `TestNodesThatMissedTheFoundingsEndLetNoOrderStartAUsedShard`.

## What failed

Believing every node that says "unfinished" starts a used shard empty: `TestAnUnfinishedLaggardLetsNoOrderStartAUsedShard`.
