# Measuring the real job

**Problem.** A user has 500 kB, nearly all of it old orders, and the benchmark gave
each one order, in memory. So its figures said little about a store on disk, and it
had no disk-based rival to compare with.

**The history is loaded one order at a time, going round the users.** One write for
each user's whole history would load several times faster. It would also put a user's
orders side by side in any log-structured file, where they would share blocks, and a
name and an address to compress. Years of real orders do neither.

**Orders that compress.** Noise gives compression nothing, and a repeated template
gives it everything. A JSON order has its own id, time and payment reference, its
user's name and address, and items from a million products. Fifty users' orders
deflate together to 0.30 of their size. That is a figure of this generator: nobody
has compared it with a shop's real orders. An order is checked by making it again.

**Counts beside waits.** On a shared host, p99s vary severalfold between runs of one
build, so the report gives the work done for each operation. Linux counts a process's
bytes but not its requests to a disk, so `device_reads` is the whole device's.

## Where v0.3.0 stands

One run of each, of 10 s at 400,000 operations a second, on an otherwise idle 32-core
AMD EPYC virtual machine. The page cache was not limited. No answer was wrong.

```sh
go run -C tools/compare . -stores /path/to/v0.3.0,kvrocks,valkey -rates 400000 -seconds 10 -warmup 3s
# and for the second half: -workload ../../workloads/history.json -users 25000 -memory 64MiB
```

| Data | Store | Write p99, ms | Read p99, ms | Refused | Operations per core-second | Disk bytes for a write |
|---|---|--:|--:|--:|--:|--:|
| A million users, one order each | Homestead 30c2e6e | 76 | 3.9 | 0 | 31,800 | 8,700 |
| | Kvrocks 2.14 | 120 | ∞ | 25% | 19,000 | 1,800 |
| | Valkey 9.1 | 83 | 17 | 0 | 86,400 | 1,400 |
| 25,000 users, 50 orders each | Homestead 30c2e6e | 1,827 | 508 | 899 | 22,300 | 14,600 |
| | Kvrocks 2.14 | 78 | 15 | 0 | 29,900 | 3,200 |
| | Valkey 9.1 | 74 | 8.6 | 0 | 92,600 | 1,700 |

Homestead keeps twelve copies, and the others five. The history is a quarter of
`history.json`, with a quarter of its memory.

An earlier set-up of Kvrocks, with all of `history.json`'s users and 64 MiB of block
cache to this one's 16, did 40,300 to 43,100 in three runs on another host. The gap is
not explained, so a claim against Kvrocks should use the higher figure until the full
size has been run here.
