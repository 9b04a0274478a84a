"""All the nodes of a region are killed while its gateway is idle. Five seconds later, the first write to each shard must be confirmed.
--control kills another region."""
from lib.real import *

with real() as c:
    c.gateways["west"] = ["gate"]
    c.init(), c.start("gate"), c.ready("gate"), c.writable("gate"), time.sleep(4)
    c.stop(*c.regions["eu" if "--control" in sys.argv else "west"], sig=signal.SIGKILL), time.sleep(5)
    gate = c.conn("gate")
    print(replies := [gate("INCR", f"count:{{west/{user}}}") for user in range(8)])
    sys.exit(replies != [1] * 8)
