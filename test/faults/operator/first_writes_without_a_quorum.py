"""Two of a region's three nodes are killed. Five seconds later, users write through the third, and through a gateway, for the first time since.
Each write must be confirmed, by way of another region. --control: only one node is killed."""
from lib.real import *

with real(shards=3) as c:
    c.gateways["west"] = ["gateway"]
    c.init()
    c.start("gateway")
    need(c.ready("gateway"), "the gateway did not start")
    c.stop(*c.regions["west"][1:2 if "--control" in sys.argv else 3], sig=signal.SIGKILL)
    time.sleep(5)
    replies = [c.conn(at)("SET", f"cart:{{west/u{i}}}", 1) for at in ("west-1", "gateway") for i in range(8)]
    figure = f"{replies.count('OK')} of {len(replies)} writes were confirmed"
    need(replies.count("OK") == len(replies), f"{figure}: {set(map(str, replies))}")
    print(figure)
