"""failures.md: "A gateway that starts during [a DNS outage] waits for a name server".

The cluster is sound and serving. Its gateway restarts while the name servers are silent. Its /readyz must not claim that no running node has the data, and advise stopping every node.
With --control the name servers answer. Needs root."""
from lib.resolver import *

use_names()
with real(shards=1, tls=True, regions=("west", "east")) as c:
    c.gateways = {"east": ["door"]}
    c.init()
    c.start("door")
    need(c.ready("door"), "the trial is void: no gateway")
    time.sleep(3)
    c.stop("door")
    silent.update(() if "--control" in sys.argv else SERVERS)
    c.start("door")
    c.ready("door", 25)
    print("the nodes take writes:", c.writable("east-1"), "\n/readyz:", text := c.http("door", "/readyz").partition("\n\n")[2])
    sys.exit("stop every node" in text)
