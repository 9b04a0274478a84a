# A node that restarted under load never got quite warm

## Symptom

On twelve machines, a region was killed and restarted. Four minutes later its nodes still made up to 1,900 lookups a second in Pebble, at 130 µs each, where other nodes made one. They had room for all their carts. No answer was wrong.

## Cause

A slot that has all its keys in memory is marked as complete, so a missing key needs no lookup. Empty carts and new orders are such keys.

A replica that starts under load applies patches to carts that it has not yet read, and keeps them as overlays. The preload makes an overlay whole when it reads the old value, but it passed over those that a checkpoint was writing. That checkpoint then dropped them from memory, and the slot lost its mark. Nothing ever loaded it again. A busy replica nearly always has a checkpoint under way, so this could befall every slot.

## Fix

The preload now makes those overlays whole too, and puts the values in the next checkpoint. If the slot has had no later write it cannot, so the replica then preloads the slot again.

Preloading again would have been enough in the end. But each pass reads the whole slot, and can meet new overlays of the same carts. Keeping the whole value as a clean record would be wrong, as it could be evicted before the checkpoint was durable.

`TestAPreloadOutlastsACheckpointOfPatches` has both cases.
