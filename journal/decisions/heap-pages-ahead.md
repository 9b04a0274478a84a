# Provide the heap's pages before a reactor touches them

**Decision.** Ten times a second, a goroutine has the kernel provide the pages that the heap is about to grow into.

## The problem

Passes were timed by their thread's processor time, so that a crowded host would not count. In the shop's burst, each node had two or three a second of over 4 ms. Most were in reading a peer's socket, which otherwise never took 0.5 ms. `perf` showed why: the frame's buffer lay in a huge page that nobody had touched. On this virtual machine the host has to provide such a page too.

I guessed that the runtime gave pages back and took them again. It did not: it spent 1 ms on that in a run. The heap really grows, by 9 MB a second on each node, as its share of garbage [follows the tables](warm-followers.md). It does so in spurts, just before each collection.

## Options

| Option | Verdict |
|---|---|
| Small pages | Each stall is short, but there are 512 times as many, and more misses of the TLB. Not tried. |
| Touch the whole heap at the start | An idle node would hold gigabytes. |
| Reuse frames' buffers | Other allocations would meet the same pages. |
| **`MADV_POPULATE_WRITE`, ahead of the heap's end** | The runtime allocates from the lowest free address, and the heap's addresses are known, as they are [prepared at the start](build-and-pages.md). |

It reaches as far as the last 100 ms allocated, three times over, but never past the next collection or 64 MiB, and then 8 MiB more. An idle node asks for nothing. A kernel before 5.14 ignores it.

## Result

The shop at 400,000 on twelve nodes, one profile each, in the burst:

| | Before | After |
|---|--:|--:|
| Cores that reactors spent in page faults | 0.77 | 0.01 |
| Cores that the goroutine spent providing pages | | 0.40 |
| Reads of a socket over 4 ms, a node and second, at 250,000 | 1.6 | 0 |
| Peak memory of all nodes, MiB | 15,300 to 15,600 | 15,700 |

The work is moved, and not saved. Where a page takes 0.1 ms to clear, as it should on bare metal, the gain is that much smaller. A preload still outruns it.
