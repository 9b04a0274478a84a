# A sound stream was taken for malformed

**Found by** a model, reading what the code assumes of other servers.

**How it showed.** One value of 16,378 bytes stopped a whole import, even with `--skip`.

**Cause.** The reader knew only the older servers' width for the size that ends such an item.

**Fix.** At the three sizes in question, a leading zero tells the wider form.

**Cost.** None.

**Test.** `TestListpacksOfBothWidthsAreRead`, and `test/faults/outside/listpack_item_of_16383_bytes.py`.
