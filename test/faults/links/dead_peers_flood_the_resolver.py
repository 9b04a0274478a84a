"""A region dies, and its three names stop resolving, as those of pods do. The other nodes have a pod's usual search path.
From 20 s on, each may send the name servers 50 queries a second at most. Needs root."""
from lib.resolver import *

use_names(options="search shop.svc.cluster.test svc.cluster.test cluster.test\noptions ndots:5\n")
with real(shards=3, tls=True) as c:
    c.stop(*c.regions["west"], sig=signal.SIGKILL)
    unlisted.update(c.regions["west"])
    time.sleep(20)
    queries.clear()
    time.sleep(10)
    rate = len(queries) / 10 / 6
    unlisted.clear()
    c.start(*c.regions["west"])
    need(c.healthy("east-1"), "the region did not return")
    figure = f"each live node sent {rate:.0f} queries a second, for three dead peers"
    need(rate <= 50, figure)
    print(figure)
