"""The manual's loop of evictions runs after a change of image, while west-3 is being rescheduled.
It must wait for that pod, never leave fewer than two ready, and end with the new image everywhere."""
from lib.kube import *

LOOP = re.search(r"^for pod in .*?^done$", open("docs/operating/kubernetes.md").read(), re.M | re.S)[0]

with control_plane() as (example, init):
    init(example)
    sh(APPLY)
    make_ready("west-1", "west-2", "west-3")
    sh(f"{KUBECTL} delete pod west-3 --wait=false")
    until("a new pod", lambda: len(listed("pods")) == 3 and len(ready_pods()) == 2)
    init(example.replace("homestead:1", "homestead:2"))
    sh(APPLY)
    loop = subprocess.Popen(["sh", "-c", LOOP], env={**os.environ, "KUBECONFIG": "kubeconfig", "KUBECACHEDIR": "cache"})
    for name in "west-3", "west-1", "west-2", "west-3":
        until(f"the eviction of {name}", lambda: name not in ready_pods())
        time.sleep(12)
        need(len(ready_pods()) == 2, f"only {ready_pods()} are ready")
        make_ready(name)
    need(loop.wait(10) == 0, "the loop has failed")
    need(all(pod["spec"]["containers"][0]["image"].endswith(":2") for pod in listed("pods").values()), "a pod has the old image")
