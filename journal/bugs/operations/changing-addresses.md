# Changing addresses split the cluster, and old hosts duelled with the new

Found by a model, testing the operator's tools.

## How it showed

A rolling restart onto new ports left four of nine nodes unready, and a region unable to write for 20 s. Separately, the old hosts of a region that had moved were booted. None was refused, and a sixth of the writes failed.

## Cause

A node dialled only the addresses in its own file, so restarted nodes knew only the new ones, and the rest only the old. And only a node's own region guarded its name, where the old hosts knew only each other.

## Fix

A dial that fails is followed by one to the address that the node last announced in the directory. The founding records are now saved too, or a young cluster would forget its old addresses with its old file.

Other regions refuse a node that claims an address other than its listed one, while another process answers there that is not its predecessor.

## Cost

Until a node has the new file, a moved peer's connections to it wait for a probe of the old address: up to a second if that is silent.

## Tests

`moves_test.go` in `transport`, and `TestARestartOnANewFileKeepsTheOldAddresses` in `directory`.
