# A node stood still for 30 ms as its table of descriptors grew

**How it showed.** In a trace of six nodes under the shop's burst, the log's thread took 18 to 30 ms for one sync on three of them, once each in a minute. The emulated disk had asked for under a millisecond, and the time was all in writing the note.

**Cause.** The note is opened for each write. When a process with threads needs a descriptor beyond its table, Linux doubles the table and waits for a grace period. In a small program, opening the 256th and the 512th file took 24 and 33 ms. A reactor meets the same wait when it takes over a client's socket. A node's open files grow with its history, so the nodes of a cluster meet it at about the same time, and again at each doubling.

**Fix.** A process has the table made for 32,768 descriptors as it starts, which takes 256 KiB of the kernel's memory. One with more connections than that still meets the wait, once for each doubling.
