# A restore's fence took every gateway out of its Service

**Found by** a model, reading the code of restores.

**The problem.** Behind the fence, `/servingz/anywhere` failed on every process. Kubernetes goes by that, so a restore could not have gone on through the clients' Service.

**The cause.** The check reads a key, and the fence refuses that.

**The fix.** That refusal passes the check, as no other process would do better. `/servingz` still fails.

**Test.** `TestAWholeRestoreKeepsClientsAway`. It was not tried under Kubernetes.
