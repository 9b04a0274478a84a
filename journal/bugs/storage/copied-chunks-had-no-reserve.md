# A copy's chunks had no room reserved

`TestOneSmallDiskCatchesUpOnceTheDataFits` failed: a node filled its disk within half a second of beginning a rebuild, and its checkpoint then waited for room for good.

A copy stops when the free space nears what is still unsaved. A copy by files queues its chunks outside the memtables, so they were not counted. They now are, until their checkpoint has been written.

That alone did not make the test pass. Its pretend disk also counted each hard link as another file.
