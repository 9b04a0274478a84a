# A drain cut off the command that waited for it

Found by a model, which ran `TestClientsOutliveAllTheirNodes` while the processors stalled now and then.

## How it showed

`homestead nodes drain`, with `--addr` at a node that it drained, ended with "the connection was closed", and advice about TLS. The drain went on.

## Cause

A node that has been drained fails one request on each open connection, so that clients ask for a new slot map. The command asks for the region's state four times a second, each time on a new connection, and one was open just then.

## Fix

The commands' questions, which change nothing, are asked once more if their connection is closed. Orders are still sent once.

## Test

`TestAQuestionOutlastsTheDrainOfItsNode`.
