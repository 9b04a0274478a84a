# A client that comes before an import has ended reads keys as absent

**Found by** a model, listing the manual's warnings. **Open.**

**The problem.** An application that is pointed at the cluster before `The cluster equals the source` is told that a key is missing, though the source has it. If it then writes that key, the import lists it and fails.

**Why the cluster cannot tell.** Take a second run, in which the source lacks the key, and the reader is one of the cluster's own users. The key's home has had the same messages in both, as a source may gain any key at any time. So it answers both, or refuses every request that meets a missing key for as long as the import runs. Even that misses a client that comes before the import has begun.

**What was tried.** A prototype raised [a restore's fence](../backups/clients-meet-a-whole-restore.md) if the cluster was empty, and lifted it with the verdict. It let every `HS.DO` through, in place of a mark on the import's own. It broke two things that v0.7.0 allows:

- A user with the `write` right could no longer import (`user_with_patterns_cannot_import.py`). To let such a user raise the fence would let them stop every other user's requests.
- An application with keys of its own could not begin to use the cluster while an import followed its source (`TestAnImportLeavesDistantUsersAlone`). Following may last for days.

It also did nothing for a cluster that had any key, as after the import of a first database.

**Why no narrower fence will do.** The check knows the source's keys, and could fence only their partitions. But a source that is followed may gain a key in any partition before the import hears of it, which is what the test does. Nor would it do to refuse only missing keys, as a copy may be as far behind as a key that is absent. That leaves a fence for names that the operator lists. It would protect nobody who gave no list, or who came before the import began.

**Test.** `TestAnImportKnowsItsSource/an_early_client_reads_no_key_as_absent`, which is expected to fail.
