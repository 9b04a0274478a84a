"""A region's nodes are down, and its gateway goes on through another region. A program that opens a connection of ioredis for each
transaction must get them through, as no client there has ever used WATCH. --watched has one do so first, and is expected to fail."""
from lib.real import *


def ioredis():
    conn = c.conn("gate")
    conn("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    return conn


with real() as c:
    c.gateways["west"] = ["gate"]
    c.init(), c.start("gate"), c.ready("gate"), c.writable("gate")
    if "--watched" in sys.argv:
        ioredis().pipeline([("WATCH", "any"), ("UNWATCH",)])
    time.sleep(4), c.stop(*c.regions["west"], sig=signal.SIGKILL), time.sleep(5)
    print(replies := [ioredis().pipeline([("MULTI",), ("INCR", "count:{west/1}"), ("EXEC",)])[-1] for _ in range(3)])
    sys.exit(replies != [[1], [2], [3]])
