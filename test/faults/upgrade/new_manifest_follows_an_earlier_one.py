"""A region runs on Kubernetes from v0.8.0's files. The operator upgrades as the manual says: it deletes the StatefulSet but not its pods, and then comes a new image, `init` again, and
`kubectl apply --server-side`. The nodes' StatefulSet must take the new image, and replace no pod by itself.

With --control this release wrote the first files too."""
from lib.kube import *

isolate("-n")
with tempfile.TemporaryDirectory() as cache:
    old = os.path.abspath(build(cache, "affb8150"))
    with control_plane() as (example, init):
        if "--control" in sys.argv:
            init(example)
        else:
            sh(f"cat > cluster.toml; {old} init --kubernetes cluster.toml", input=example)
        sh(APPLY)
        make_ready("west-1", "west-2", "west-3")
        init(example.replace("homestead:1", "homestead:2"))
        sh(f"{KUBECTL} delete statefulset west --cascade=orphan")
        applied, spec = attempt(APPLY), listed("statefulsets")["west"]["spec"]
        print("the nodes' image is", image := spec["template"]["spec"]["containers"][0]["image"], "with", spec["updateStrategy"])
        need(applied.returncode == 0 and image.endswith("homestead:2"), "the file is refused: " + applied.stderr)
        time.sleep(5)
        need(len(ready_pods()) == 3, "a pod was replaced without an eviction")
