# Packs

## Problem

A page of twenty orders took 10 to 14 reads of the disk, as a user's orders lay in the order of their arrival. And to collect one file, a replica marked every pointer of its shard, in one go: minutes of CPU and 600 MB for a shard of 300 GB.

## A pack is a history file

We had planned a second kind of file, with runs of orders compressed together, for 178 bytes an order where we have 241. It would have needed its own reading, checking, mending, copying and purging, and a new format. Only the order of the entries matters to a page. So a pack is a history file that is sorted by user, and v0.6.0 can still read it.

## When to write one

Moving an order costs about as much CPU as reading it from the device, and all twelve copies would pay for what one of them reads.

| Option | Verdict |
|---|---|
| Merge by size, as an LSM tree does | Not built. By our estimate a page still spans three or four levels, and a workload that never reads a page pays 1.6 µs an operation for each level. |
| Rewrite everyone's latest orders as new ones come | Not built. Two reads a page would move each order about ten times. |
| **Sort what is being collected anyway** | Costs no further move, but does little for the latest orders. |
| **Gather what a request has found scattered** | Only a leader pays, and only for its own region's users who read pages. Each one's first page is as slow as before. |

Both of the last feed one writer. `go test ./internal/lab/storebench -bench Pages -benchtime 1x -memory 40` is one shard's leader through ten minutes of `orders.json` at 400,000 operations a second, without a page cache. These are single runs.

| Reads of the disk for a page, in minute | 1 | 2 | 10 |
|---|--:|--:|--:|
| Collections sort | 13.9 | 13.0 | 6.3 |
| And scattered pages are gathered | 6.1 | 2.0 | 1.6 |

Gathering saves the disk's time and not the processor's: the runs took 138 and 154 s of CPU. A profile of an earlier one, of 169 s, had a sixth in collections, of files that were 30% dead and still dying. Such a file now waits until 70%, unless its whole shard has 30%.

## Collecting without marks

A collection now reads its own files' entries, and looks up their pointers, a sorted megabyte at a time. A file is a series of sorted runs, one for each checkpoint, so a merge of the runs sorts up to sixteen files in 16 MiB of buffers. Each pack is committed as it fills, and the old files go with the last.

Marks had also shown that a file was the one that its pointers meant. A file's salt and its count of entries show that too. Files from before format 5 have no salt, so they are deleted only after [a pass over the pointers](../bugs/erasure/paced-purge.md#files-from-before-format-5).

Which files are worth it is still found by going through all pointers. But that is now an estimate, which takes a counter for each file and a million pointers a second, and holds nothing open in between. It is due when deletes come to a tenth of the entries, so it costs at most ten pointers for each, or else a hundredth of the time. A purge needs no estimate.

An entry whose new file has the same dictionary is no longer compressed again. We expected that to halve the cost, and at first it gained nothing: keys are inside the compressed bytes, so dead entries had to be decoded too, and all of them twice. The search for runs now decodes one entry in 32.

| `-bench Collection`, half of the orders dead | CPU for an order that stays, µs |
|---|---|
| v0.6.0's way | 11.1; 11.3; 11.0 |
| Sorted, decoding all twice | 10.9; 12.5 |
| Sorted | 9.6; 9.2 |

## What is left

- A copy of a shard still marks all its pointers, and sends orders one by one. Packs could go as whole files, but an entry's checksum covers its file's number, so the receiver would have to keep that number or record it.
- Each member has its own packs. To share them through a bucket, one would write them, and the others repoint the keys whose values match. `Mover.Commit` already does the second half.
- Followers gather nothing, so a new leader starts with slow pages.
