# Members that no key owned yet

**The problem.** A collection's members are stored under an id, and only its key's record says whose they are. Every write used to change a record, and three readers relied on that. `HS.LOAD` broke the rule: it stores a large collection's members in many writes, and the record last.

- A backup of the cluster that was being restored into left those writes out of its log, and those members out of a copy made meanwhile. It then had the record, and so a collection with holes. `backup verify` called it sound. In the test, 1 of 21 stored entries came back.
- A merge of two copies of a shard left them out too, which loses them from the running cluster.
- If the restore was killed, `HS.ERASE` could not find them.

The last was known. The others were found by reading the comments that stated the rule.

| Option | Against it |
|---|---|
| A staging key with a deadline, renamed at the end | Clients would see and count it, and a partition whose name has a `}` can have no second key. |
| A sweep for ids without an owner | It cannot tell a restore that is slow from one that is dead, and does nothing for backups or merges. |
| One note for each id | An erasure would have to scan a slot's notes. |
| **One list of ids for each partition** | A read and a small put for each piece that has members. |

The list's key names the partition, so each write names it again. A record takes its id off the list. A whole restore sends pieces side by side, so it now holds back the record of a split collection until the earlier pieces are answered. Otherwise a late piece would put the id back for good.

A second restore does not drop what a killed one left. It cannot know that the first is dead, and the first would then finish a collection with holes. So that room is only freed by an erasure.

**Found beside it.** A restore in several writes checked for existing keys only once, and so could overwrite a key that a client wrote meanwhile, without `--replace`. Each piece now checks its own keys.
