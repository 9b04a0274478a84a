"""The pod west-1 is being rescheduled when a new image is applied. The controller deletes west-3 at once, which leaves one node of three.

With --control west-1 is ready again first."""
from lib.kube import *

with control_plane() as (example, init):
    init(example)
    sh(APPLY)
    make_ready("west-1", "west-2", "west-3")
    sh(f"{KUBECTL} delete pod west-1 --wait=false")
    until("a new pod", lambda: len(listed("pods")) == 3 and len(ready_pods()) == 2)
    if "--control" in sys.argv:
        make_ready("west-1")
    print("ready before the change:", *ready_pods())
    init(example.replace("homestead:1", "homestead:2"))
    sh(APPLY)
    time.sleep(5)
    print("ready after it:", *ready_pods())
    need(len(ready_pods()) >= 2, "the rollout has cost the region its quorum")
