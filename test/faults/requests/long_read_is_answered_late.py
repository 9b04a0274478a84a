"""A request is answered within 1.8 s. A read of a million members is within its limit on work, but is far slower once a checkpoint
has overtaken it, or if its own user keeps changing the collections of its slot. It must then be answered or refused in time, by any node,
and be answered rightly when all is quiet."""
import threading
from lib.real import *

MEMBERS, KEY = 1_000_000, "ranks:{west/u1}"


def write(conn):
    """Dropping a large collection has the effect of a checkpoint on the slot's reads, and can be timed."""
    with contextlib.suppress(OSError):
        while not done.is_set():
            conn.pipeline([("SADD", "seen:{west/u1}", *range(200)), ("DEL", "seen:{west/u1}")])


def count(name):
    conn, began = c.conn(name), time.monotonic()
    conn.sock.settimeout(90)
    reply = conn("ZINTERCARD", 2, KEY, KEY)
    need((took := time.monotonic() - began) <= 1.8, f"{reply} came from {name} after {took:.1f} s")
    need(reply == MEMBERS or str(reply).startswith("TRYAGAIN"), f"{name} answered {reply}")
    return reply


with real(shards=1) as c:
    c.conn("west-1").load((("ZADD", KEY, *(word for m in range(first, first + 1000) for word in (m, m))) for first in range(0, MEMBERS, 1000)), 5)
    nodes, done = c.regions["west"], threading.Event()
    replies = [count(name) for name in nodes * 7]
    threading.Thread(target=write, args=[c.conn("west-1")], daemon=True).start()
    replies += [count(name) for name in nodes * 3]
    done.set()
    for name in nodes:
        until_answered(lambda: count(name), 30, f"{name} never answered the read")
    print(f"{replies.count(MEMBERS)} of {len(replies)} reads were answered in time, and the rest refused in time")
