# Warnings that stood in for a safe default

A model listed the manual's warnings at v0.7.0, and asked of each whether the product could check for itself.

## Now checked

| The warning | See |
|---|---|
| `found` beside folders that are only misplaced | [Fixed](../bugs/folders/found-beside-misplaced-folders.md), also [behind a bind mount](../bugs/folders/sandbox-hides-an-unmounted-volume.md) |
| An old disk needs the latest `topology.toml` | [Fixed in part](../bugs/folders/old-disks-with-an-old-topology.md) |
| A paused restore can still write | [Fixed](../bugs/backups/paused-restore-overwrites-writes.md) |
| Keep clients from a restore | [Fixed](../bugs/backups/clients-meet-a-whole-restore.md). An import is made for a cluster in use, so it keeps none away. |
| Wait for sends before a cut-over | [Fixed](../bugs/transfer/import-leaves-sends-behind.md) |
| A file may be reloaded half written | [Fixed](../bugs/storage/file-cut-between-entries.md) |
| A local proxy exposes profiles | [Fixed where the proxy shows](../bugs/security/proxy-exposes-profiles.md) |
| A user with patterns counts all keys, and moves partitions | [Fixed](../bugs/security/limited-user-reaches-further.md) |
| Names that move to a restored cluster while no name server answers | [Fixed for a gateway that starts](../bugs/clients/gateway-stays-without-name-servers.md) |
| An import drops `ONCE` ids | [Fixed](../bugs/transfer/import-from-homestead-forgets-once-ids.md), given the `admin` right and a way to the source's nodes |

## Beyond what a node can know

| The warning | Why |
|---|---|
| Never revert a machine with its memory, or a disk with its note. Delete the originals after a move. | Two histories [look](../bugs/folders/reverted-memory.md) [alike](where-a-folder-counts.md#what-remains). |
| A mistaken `vouch` or `declare-lost` loses writes. | The default is to wait. The orders are for telling a shard what it cannot find out. |
| Never reuse a `--founding`. | A second restore of a copy runs the same command on the same files as a late host of the first. |
| Nodes of v0.6.0 take a copy for the real cluster. | [That release cannot be changed](../bugs/backups/restored-copy-joins-its-original.md). |
| Keep `backup.key`, and set no lifecycle rule. | No node sees copies elsewhere. A missing key is refused, and a missing object is copied again. |
| A restore's default moment may have the mistake. | Only the operator knows which write was one. Another `--at` mends it. |
| A `ONCE` request runs again after `restore-folders`. | Its effects were given up with its id, so it has then run once. |
| An old backup revives erased users, and unpruned ones keep them. | [The backup never saw the erasure](../bugs/backups/old-backup-revives-an-erased-user.md), and no node reaches a copy that it was never told of. |

## Left as they are

| The warning | Why |
|---|---|
| Empty one folder at a time. Keep `XDG_CACHE_HOME`. Restart no whole regions while one is down. | The shards wait for an order, and give up nothing by themselves. |
| `regions remove` and `finish-upgrade` cannot be undone. The process may use twice `memory`. | None loses data, answers wrongly or leaks. |
| Connections outlast a leaked password. | That they outlast a change of password is promised, as [closing them makes stock clients resend writes](live-credentials.md#open-connections). Removing the user closes them everywhere. |
| Backups by command, and data folders, are not encrypted. `homestead-config` has secrets. Metrics have no password. | No default can close these while programs that follow v0.7.0's manual must work. Its scraper sends the same bytes as a stranger, and its restore without `--key-file` has only what any reader of the bucket has. A node starts unattended, so the key of its folder would lie on the same machine. `guards/strangers_read_metrics_and_files.py` is expected to fail. |
| An import drops pins. | Not tried. A restore of a backup keeps them. |
| Certificates and pods' keys | [Open](../bugs/security/limits-of-trust.md) |
