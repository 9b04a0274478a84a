# What a removed host or a watcher of packets can still do

A model gathered these from the manual and the journal. **All are open,** and each test is expected to fail.

| What | Why it stays | Test |
|---|---|---|
| Clients trust a removed member's certificate for its host name. | Only the client checks it, and the thief's server takes no orders from the cluster. So no server can fix it. Certificates that last hours would bound it, but need the authority's key on a running machine. | `TestClientsDistrustARemovedMember` |
| `init` revokes no peer certificate of an outside authority. | Such a certificate need name only `peer.homestead`, and `init` never sees it. A removed member's is thus the same as a new member's, which must be admitted. [Changing the authority](../../../docs/operating/security.md#certificates-from-outside) ends it. | None can tell the two apart |
| A StatefulSet's pods can read each other's keys. | All its pods have one template, and so mount the same Secrets. A set for each pod changes the name of every running pod. A mount with `subPathExpr` is never updated, so certificates would not reload. A second container could copy out a pod's own files, but v0.7.0's image has no command for that, and the way back needs it. None was built. Any one key already gives all the data. | `TestAPodHasNoOtherPodsKey` |
| A writer who sees packet sizes between regions learns whether a guess matches another write in the same entry. | Not tried. Compressing each partition's writes apart would cure it, and would lose what [different users' writes share](../../decisions/bytes-on-disk.md). | `TestAnEntrysSizeTellsNoWriterOfAnothersValue` |
