# Zeros passed for a record of the log

**Found by** a model, testing logs on real processes. After a segment was zeroed, every start ended in `segment 7 has a record that is not of this cluster or version`.

**Cause.** A frame's checksum is seeded with its offset, so at one offset in 2^32 eight zeros are a sound, empty frame. The search for the next record after damage tries every offset, and a zeroed segment has 2^25 of them.

**Fix.** A frame whose header is all zeros is damage. A node writes no empty record.

**Test.** `TestZerosAreNoRecord`.
