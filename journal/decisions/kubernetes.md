# Manifests for Kubernetes

There was no way to run on Kubernetes, and the obvious manifests fail in three ways. No node is ready before `found`, which needs them all, so pods must start in parallel and have DNS names while unready. A node without a lasting `XDG_CACHE_HOME` takes each new pod for another machine. And the default grace of 30 s cuts a clean stop short.

| Choice | Alternative | Why |
|---|---|---|
| One StatefulSet for a region | One for each node, which would allow any names and zones | Applying a new image would then replace all of a region's pods at once. |
| One flat Secret for a StatefulSet | The folders from `init`, listed as `items` of the volume | That list is part of the pod, so adding a node would restart all the others. The price is that a pod can read its neighbours' keys. Any member is fully trusted anyway. |
| Zones by storage class | Reading the zone from the machine's labels | A node's zone is fixed for life, and so is a volume's. Labels would need access to the API. `init` refuses zones without such a class, as replicas could then share a zone unnoticed. |
| The notes on a claim of their own | A folder on the data's volume | A snapshot of that volume would bring the note back with it, and so pass for the latest. |
| A balancing Service only for gateways | One for nodes too | A pod has one readiness. A node's must be `/readyz`, to pace updates, and that fails on every node when two far regions are down. |
| Plain files | A Helm chart or an operator | `init` already holds the secrets and knows the shape. |

No container engine was available. A real API server checks the manifests, and namespaces stand in for the kubelet: see [what was tested](../../docs/operating/kubernetes.md).
