# Restoring a large user in parts

## The problem

A whole restore of 500,000 orders of 600 bytes took 265 MB if 5,000 users had them, and 1,435 MB if one seller did. The reader gathered a partition whole, a store in memory settled its log, and the writer then built all its pieces at once.

## Options

| Option | Verdict |
|---|---|
| Pass the copy's keys on as they come | The log comes last, and may change or erase any of them. So may a later tombstone. |
| Read a large partition's log first | The log of a busy seller can be as large as the copy. |
| Sort the keys' writes by key in scratch files, and settle 8 MB at a time | Chosen. It uses the sorter and the merge that the log already does, and only a partition over 8 MB pays for it. |

## Result

The same seller took 304 MB and 25 s, in one run on four cores that the cluster shared.

## What is left

The members of large collections, `ONCE` ids and the index of deadlines are still held whole. A restore of chosen users and an export read whole partitions.

## Tests

`TestALargePartitionIsTheSameInParts` and `TestAUserWhoIsReadInPartsIsRestoredWhole`.
