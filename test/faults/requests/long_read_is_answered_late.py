"""A request is answered within 1.8 s. A read of a million members is within its limit on work, and here follows their load, beside a writer.
It shows in some runs only, so give --times."""
import threading
from lib.real import *

MEMBERS, KEY = 1_000_000, "ranks:{west/u1}"
with real(shards=1) as c:
    c.conn("west-1").load((("ZADD", KEY, *(word for m in range(first, first + 1000) for word in (m, m))) for first in range(0, MEMBERS, 1000)), 5)

    def write(conn):
        with contextlib.suppress(Exception):
            while True:
                conn.pipeline([("INCR", "visits:{west/u2}")])

    threading.Thread(target=write, args=[c.conn("west-1")], daemon=True).start()
    for name in ("west-1", "west-2", "west-3") * 10:
        conn, began = c.conn(name), time.monotonic()
        conn.sock.settimeout(90)
        reply = conn.pipeline([("ZINTERCARD", 2, KEY, KEY)])
        need((took := time.monotonic() - began) <= 1.8, f"{reply} came from {name} after {took:.1f} s")
