# Splits, expiring fields, pub/sub and the audit trail, on real nodes

A tester who wrote none of them read the code of the last three, and ran all four on real processes. The host was heavily overloaded, so the runs say nothing of speed.

## The independent checker, across splits

Four regions, a fifth of its clients, erasers, and no large values. Faults began with each order.

| Seed | Shards | Faults | Requests | Rules | Broken |
|---|---|---|---|---|---|
| 101 | 3 to 6 | Regions and nodes killed, rebooted, paused and cut off | 305,813 | 114 | 219 answers took over 1.8 s, and up to 2.8 |
| 102 | 2 to 4 to 8 | The same, and then every disk restored from a copy | 786,767 | 116 | 50, up to 2.5 s |
| 103 | 2 to 4 to 8 | A region wiped amid each split | 610,405 | 113 | 13, up to 2.1 s |

Nothing was lost or wrong. Three things were not traced: the late answers, why 131,280 requests of seed 102 had no known outcome, and why seed 103 took 40 s to turn healthy after its second split, with refusals until then.

## Other trials

- `operator/split_meets_every_kind_of_client.py` passed twice.
- The backup was killed and started again amid a split, while users were erased. Exports at 17 moments before and during it had the right counters and deadlines, no key twice, and none of the 48 erased users.
- A v0.8.0 gateway made the split be refused, even while paused. One that was down for the split refused its clients afterwards, and `status` named it. Its own error misleads: it says that the cluster has not been founded.
- Hashes of 10,000 expiring fields and up to 25 MB were copied, renamed, dumped, backed up and restored across their deadline. A copy kept from a feed equalled the hashes through 2,400 random commands.
- Aborts and `ONCE` repeats published nothing. Nine ways round `erase = false` erased nothing. A subscriber whose patterns were narrowed got no further message. Names with newlines and quotes stayed within their audit lines.

Floods of the audit trail, a split with large values, and `import --follow` with expiring fields were not run.

## Found

- [Stalled subscribers got healthy ones closed.](../bugs/events/stalled-subscribers-close-the-others.md)
- [An import never finished while hashes went with their last field.](../bugs/transfer/hashes-that-go-with-their-last-field.md)
