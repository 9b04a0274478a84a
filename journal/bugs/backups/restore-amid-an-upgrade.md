# Bug: a restore went on where nothing guarded it

**Found by** models that fixed other bugs of restores, each of which needed format 7.

**The problem.** Before `finish-upgrade`, or with v0.7.0's command, those bugs were all still there. A whole restore [overwrote clients' writes](paused-restore-overwrites-writes.md). A large user [could be read half done](half-restored-user-is-read.md). A send just before a user's write [went unnoticed](restoring-one-user-undoes-a-debit.md).

**Cause.** The command did without fences, deadlines and counters if the cluster had none. And the cluster took steps from a command that knew nothing of them.

**Fix.** Before `finish-upgrade`, the command refuses a whole restore, and wants `--break-sends` for chosen users. It restores a user in one write, or leaves them alone and names them. That write checks that its own deletion has left no key, as v0.7.0 deletes only 10,000 and goes on.

In format 7, a step that changes keys must have a deadline, follow `expect`, or hold the user's fence. v0.7.0's command does none of those, so it fails at its first key, as does a paused run that wakes after the upgrade.

**What was not built.** The counter of sends could be tested in format 6 too, wherever the home runs this release. But a leader of v0.7.0 may deliver a send, which advances no counter, and hand over just before the restore's write.

**Cost.** An upgrade must be finished before a whole restore, or one of a user over 6 MiB or 10,000 records. This release fills no cluster of v0.7.0. A restore that is running as the upgrade is finished fails, and must be repeated. v0.7.0's own command can still do all that it did in format 6, as nodes of that release cannot be stopped from serving it.

**Tests.** `TestARestoreThatCannotKeepClientsAwayIsRefused`, and `restore/restored_buyer_gets_money_back.py --old`.
