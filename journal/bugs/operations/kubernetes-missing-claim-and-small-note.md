# One missing claim stopped other pods, and the note's volume was too small

**Found** by a model, against Kubernetes 1.34: `folders/one_missing_claim_stops_other_pods.py` and `folders/notes_outrun_their_volume.py`.

**The claim.** [An admission policy](kubernetes-rollouts-and-claims.md) refused a claim that was tied to no zone. That is an error to the StatefulSet's controller, which takes pods in growing batches and stops after a batch with an error. So while west-1 lacked its claims, west-2's lost pod was not made again.

The template now names a class that does not exist, which the earlier fix had rejected for the claim that it leaves. That claim raises no error, and has a label by which to delete it. The policy is gone. The controller does not watch claims, so it seldom makes a placeholder again between the operator's two commands. If it does, they can be repeated.

A mutating policy could set the right class, but is off by default in 1.34. A StatefulSet for each node could not keep the pods' names.

**The note.** At 1,000 writes a second each node flushed its note about 300 times a second, on a claim fixed at 1 GiB. AWS's gp2 sustains 100 writes a second up to 33 GiB, and three for each GiB beyond. The default is now 200 GiB, and `notes_storage` changes it. No real volume was tried.

**Cost.** A StatefulSet's templates cannot change, so a running one is deleted with `--cascade=orphan` once (`upgrade/new_manifest_follows_an_earlier_one.py`). And the default volume costs money that a class with fixed IOPS need not.

**Test.** `TestManifestsKeepTheQuorumAndTheZones`.
