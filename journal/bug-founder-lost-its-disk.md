# A repeated `found` did nothing after the founder had lost its disk

Found by a model, while it fixed [the loss of missing volumes' writes](bug-missing-volumes-lose-writes.md).

## How it showed

The first node lost its disk amid the order. A repeated one reported a founded cluster, whose shards waited for `start-empty`.

## Cause

A founder that heard of its founding from others took it for finished. It could not rule out that the lost folder had finished it, and that the shards' writes were in folders that are missing.

## Fix

The id is now the roll call's nonce. A process that answered that call, and whose founding is still unfinished, has therefore never served. If every other node says so, the founder takes the founding as unfinished, and the order goes on.

## Cost and limits

Such a founder waits up to a second for those answers. If another node has restarted too, it may be on a stand-in that has the id from a laggard, so status still asks for `start-empty`.

## Tests

`TestARepeatedOrderFinishesAfterTheFounderHasLostItsDisk`. With a restart too, `TestARepeatedOrderFinishesAfterALostDiskAndARestart` is expected to fail.

## What failed

Believing every node that says "unfinished" starts a used shard empty: `TestAnUnfinishedLaggardLetsNoOrderStartAUsedShard`.
