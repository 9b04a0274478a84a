# Orders, with twenty times more data than memory

`orders.json` should pass at 400,000 operations a second, at twice Kvrocks's work for each core. **It passed in one run of three, and the medians are 1.9 to one.** The other two missed the writes' limit of 80 ms, by 3 and 5.

## Beside Kvrocks

    go run -C tools/compare . -stores kvrocks,homestead -workload ../../workloads/orders.json \
        -users 20000 -memory 48MiB -rates 400000 -seconds 40

That is 1.78 million orders, or 21 times a node's memory. The stores took turns on a virtual machine with 32 AMD EPYC cores, one ext4 disk and an unlimited page cache. Homestead was `d0ab9298`, and Kvrocks 2.14 from conda-forge. No answer was wrong. With its preload, each run takes four minutes.

| Store | Offered | Write p99, ms | Read p99, ms | Refused | Cores | Operations a core |
|---|--:|--:|--:|--:|--:|--:|
| Homestead | 400,000 | 77.6 | 6.1 | 0 | 10.8 | 36,900 |
| | 400,000 | **83.1** | 7.0 | 0 | 11.6 | 34,500 |
| | 400,000 | **84.5** | 8.8 | 0 | 12.1 | 33,000 |
| Kvrocks | 400,000 | **628** | **∞** | 30% | 15.7 | 17,800 |
| | 400,000 | **3,007** | **∞** | 14% | 18.7 | 18,400 |
| | 250,000 | **195** | **2,708** | 0.8% | 15.4 | 16,100 |

- **The ratio is against an overloaded Kvrocks,** as no lower rate was tried. In its first two runs the host also withheld about three cores. With smaller sellers it has done [25,000 to 30,000](earlier-releases.md#order-history), and against that we have 1.1 to 1.5.
- In our first two runs, writes took 75 to 76 ms in the early seconds, and mostly about 80 from second 20 on. That is about when collections and merges come due again. A sync of the log took 6.7 ms at p99 in the run that passed, and 9.4 in the others. Twelve nodes wrote 227 MB/s to the one disk, and read 110.
- An operation read 0.34 orders from the page cache, and 0.01 from the disk. It was not run without the page cache.

## Where the time goes

This is a profile of 20 s at 300,000 on 13 Xeon cores, with 15,000 users, sellers of 40,000 orders and 48 MiB, while the preload's garbage was still being collected. Floors are estimates from [the unit costs](roofline.md), for twelve copies that each compress and keep their own files.

| µs an operation | Measured | Floor | Its basis |
|---|--:|--:|---|
| Applying, and expanding entries | 2.4 | 0.6 | 0.09 writes, at 0.5 µs a copy |
| Compressing orders | 1.2 | 0.6 | 0.03 versions, at 1.6 µs a copy |
| The rest of checkpoints | 2.8 | 0.5 | 0.43 µs a write and copy |
| Merges | 2.7 | 0.5 | Three keys a write and copy, at 0.15 µs |
| Censuses | 1.2 | 0.1 | One for each collection |
| Collections | 1.1 | 0.3 | A third of the versions move, at 2.5 µs |
| Reading and decoding old orders | 2.0 | 0.8 | 0.26 reads, at 3 µs |
| **Storage** | **13.4** | **3.4** | |
| All else | 14.6 | 6.1 | |

We had expected one large gap. There are seven small ones, and Pebble's own code is the largest single part, at a sixth of the CPU.

## What changed

Each figure is seconds of CPU for six million operations, in that profile and in one of a later build. They are separate runs on a busy host, and **the whole showed no gain:** both took 28 µs an operation.

| Change | Before; after | Cost |
|---|---|---|
| **A census waits until it can find enough.** It was due whenever deletes came to a tenth of the entries. But no file can settle within a minute of the last census, and an order that changes twice leaves its file 67% dead, where 70 are needed. So by our arithmetic two in three found nothing. Its steps are also four times as long, as each seeks in every layer. | 7.4; 0.9. But collections took 6.8 and 10.4, perhaps as the runs fell on different parts of a cycle. | A file that is all dead may stay a minute longer. A large shard's censuses are hours apart, and gain nothing. |
| **Our own decoder for what the matcher writes.** It copies in strides of 32 bytes, and looks each tag up in a table. Anything else goes to S2. | About 1.9 µs an order; 1.45 | 90 lines, and a second copy of each dictionary's text |
| Checkpoints keep their buffers, and a collection's batch grows without copying | These were 10% of the allocated bytes. Not timed. | Up to 6 MiB stay allocated. |

## What did not pay

| Trial | Result |
|---|---|
| A table for Huffman's codes that takes two in a step, and is loaded ahead (`4b3bc13b`) | 1.75 µs an order against 2.0. Decoding takes twice as long in a node as in a loop, and we had put that down to a cold table. It is the chain of dependent steps, on a shared core. |
| Read only a lone entry from the page cache, and not its blocks (`4b3bc13b`) | 2.4 µs against 2.3. The cost is the two system calls. |
| Checkpoints three times as large, as a bound, on half of the nodes | Those took 6% less CPU. Merges halved, but loads and evictions took a third of the gain back, and it exceeds `memory`. |
| A first level eight times as large, so that hot keys pass through one level fewer | One replica, scaled down sixteenfold: merges took 17.0 s against 15.2, and wrote the same bytes. |
| Tables without Snappy | It takes 2.4% of the CPU, and saves 40% of their bytes here and 25% in the reference. Kept. |

| Rejected, without being built | Why |
|---|---|
| Write young orders plain, and compress those that survive a collection | About 5% of the CPU, for a quarter more bytes written. The disk decides the p99 here, and the price at full size. |
| Merge only at 64 layers, while those are small | About 2%, and only with checkpoints of a few megabytes, which no real node has. |
| Lend Pebble's cache to orders while lookups are rare | About 1.5%, likewise only with little memory |
