# `verify record` did not start while its first node was down

Found by `operator/regions_come_and_go.py`, which kills a random node every 9 s and begins a recording every 15.

## How it showed

A recording ended at once, with no requests and `connection refused`, though eight of nine nodes were serving.

## Cause

Before its load, the recorder tries one command, so that a wrong password stops it at once. It tried only the first node of its file. The script had passed whenever no recording began in the second in which that node was down.

The first guess was a race in the script. But the command is for clusters whose faults someone else causes, so it cannot count on any one node.

## Fix

It tries the nodes in turn, and stops only if none answers. A wrong password is so tried once at each.

## Test

`TestARecorderStartsWhileItsFirstNodeIsDown`, in `verify`.
