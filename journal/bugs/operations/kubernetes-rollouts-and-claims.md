# A rollout took a region's quorum, and a new disk left its zone

**Found** by a model, against a real API server and StatefulSet controller: `folders/rollout_stops_a_second_pod.py` and `folders/new_claim_leaves_its_zone.py`.

**Causes.** A rolling update of parallel pods waits only for those with higher numbers, and heeds no disruption budget. And the controller replaces a deleted claim from its template, which has no zone. A claim that had been enlarged also made every later `kubectl apply` fail.

**Fix.** Nodes' pods are updated only when they are evicted, which the budget guards. An admission policy refuses a claim of the wrong class, so the pod waits. The claims are in a file that is only ever given to `kubectl create`.

Ordered pods would never start, as none is ready alone. A class that does not exist, in the template, would leave a useless claim to delete, and a running StatefulSet's templates cannot be changed.

**Cost.** An operator evicts the pods after a change, and needs the right to create admission policies if nodes have zones.

I had expected `rollingUpdate: null` to clear the old strategy. A model that tried to break the fix showed that a server-side apply leaves a defaulted field, and is then refused. So a running cluster needs one `kubectl patch` first: `upgrade/new_manifest_follows_an_earlier_one.py`.

**Test.** `TestManifestsKeepTheQuorumAndTheZones`.
