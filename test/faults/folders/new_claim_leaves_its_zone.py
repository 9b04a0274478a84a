"""In a region with zones, a node's disk is replaced: its claims and its pod are deleted. The controller makes new claims of the default class,
so nothing keeps the node in its zone. From then on, applying the region's file fails.

With --enlarge a claim is only enlarged, as the manual says, which also makes that fail. With --control only the pod is deleted."""
from lib.kube import *

CREATE = f"{KUBECTL} create -f homestead-config/us-west.claims.yaml"

with control_plane() as (example, init):
    for name in "standard", "ssd-z1", "ssd-z2", "ssd-z3":
        metadata = {"name": name, "annotations": {"storageclass.kubernetes.io/is-default-class": str(name == "standard").lower()}}
        sh(f"{KUBECTL} create -f -", input=json.dumps({
            "apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": metadata, "provisioner": "example.com/disk", "allowVolumeExpansion": True}))
    init(re.sub(r'(name = "\w+-(\d)",)', r'\1 zone = "z\2",', example).replace("cpu =", 'storage_class = "ssd-{zone}"\ncpu ='))
    sh(CREATE)
    sh(APPLY)
    make_ready("west-1", "west-2", "west-3")
    if "--enlarge" in sys.argv:
        sh(f"""{KUBECTL} patch pvc data-west-2 --subresource status --type merge -p '{{"status": {{"phase": "Bound", "capacity": {{"storage": "100Gi"}}}}}}'""")
        sh(f"""{KUBECTL} patch pvc data-west-2 --type merge -p '{{"spec": {{"resources": {{"requests": {{"storage": "200Gi"}}}}}}}}'""")
    else:
        if "--control" not in sys.argv:
            sh(f"{KUBECTL} delete pvc data-west-2 notes-west-2 --wait=false")
        sh(f"{KUBECTL} delete pod west-2 --wait=false")
        time.sleep(3)  # for the controller to make claims of its own, if it can
        need(listed("pvc")["data-west-2"]["spec"]["storageClassName"] != "standard", "the controller's claim would get a volume in any zone")
        sh(f"{KUBECTL} delete pvc -l homestead-placeholder")
        attempt(CREATE)
        until("a new pod", lambda: len(listed("pods")) == 3 and len(ready_pods()) == 2 and len(listed("pvc")) == 6)
    print("west-2 is in the zone z2, and its claim has the class", kind := listed("pvc")["data-west-2"]["spec"]["storageClassName"])
    print("applying the file again:", (applied := attempt(APPLY)).stderr.split("\n")[0] or "no error")
    need(kind == "ssd-z2" and applied.returncode == 0, "the claims no longer fit the manifests")
