# Review of the fixes of lost writes after v0.8.0

A model that wrote none of them read the changes to backups, restores, exports, imports, buckets, feeds, sends, erasure, `WATCH`, scans, redirects and formats. It then tried real nodes, on four cores of a crowded host.

**Found.** Two suspicions that their authors had left were both real: [an erasure that was dated too early](../bugs/erasure/slow-clock-predates-an-erasure.md), and [an import that deleted its copies](../bugs/transfer/successor-hides-a-lost-primary.md).

**The [independent checker](independent-check.md),** without large values, and with erasures in all but the last run:

| Run | Requests | Faults | Broken |
|---|---|---|---|
| This release alone | 931,584 | 20 | 22 answers were late, and the slowest took 2.4 s. All twelve nodes had just started. |
| From v0.8.0, back, onward and finished, with two old gateways | 940,660 | 48 | Nothing |
| Each start picks either release, on disks that lose what was not synced | 1,005,608 | 28 | One answer was late, as all nodes were rebooted. |
| Packets dropped between single processes, under 2,906 transactions that had lost their `WATCH` | 77,060 | 11 | Nothing |

The third run had no clients that lose their `WATCH`, as format 7 may run their transactions.

**Tried in vain.**

- Sends, a feed, erasures and a backup together, through an upgrade and back: `upgrade/features_through_an_upgrade.py`. In twelve exports, the sum was off by exactly the sends that each said it lacked.
- The tools of v0.8.0 and its gateway, before and after `finish-upgrade`. Backups and restores were right. Through that gateway, backups stay in format 7.
- Restored folders, and then the loss of one disk in each region, and of a region. No order was needed.
- A whole restore that was interrupted ten times.

**Only read.** Buckets on S3, the scans of stock clients, the removal of a password's hash, and `restore-folders --in-place` on a folder of v0.6.0.
