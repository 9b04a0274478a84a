# `--at end` could lose a send or its debit

**Found by** a model, reading the manual, which admitted it.

**The problem and its cause.** Each shard goes as far as its own backup does. So a receiver could keep money that was never debited, or a sender have settled a send that never ran.

**The fix.** Before a restore or export writes anything, it matches each delivery and settlement after the earliest end with the steps before it. It refuses if one is missing. `--break-sends` is for an operator who would rather have the later writes.

Cutting each receiver's history at its first such delivery would have given a sound state. But a newer copy has those deliveries inside it, and the cut would silently drop writes that `--at end` is meant to keep.

**The cost.** A send that had waited over ten minutes at the earliest end is not found, and so counts as broken.

**Test.** `TestShardsEndsPartNoSendFromItsWriteInSilence`.
