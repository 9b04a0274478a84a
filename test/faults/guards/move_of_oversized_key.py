"""A key over 64 KiB must get an error that names the limit, and a write that is too large for its links must be refused.

Over links of 1 MB/s, one client sends one HS.MOVE whose key has 3 MB (its arguments are mixed up, say).
Twelve other users must see no error. The control sends the same bytes as SET's key, and as its value.
"""
import itertools
from lib.dev import *

HUGE = os.urandom(1_500_000).hex()
KEY = "us-west/" + HUGE

with cluster("--port", "0", "--shards", "1", "--memory", "256MiB") as c:
    c.await_ready()
    for a, b in itertools.combinations(REGIONS, 2):
        c.fault("cap", a, b, "1MB")
    time.sleep(4)
    conn, probe = c.conn("us-west"), c.conn("us-west", 1)
    with Neighbours(c) as others:
        if "--control" in sys.argv:
            replies = [conn("SET", KEY, "v"), conn("SET", "k:{us-west/u1}", HUGE)]
        else:
            replies = [conn("HS.MOVE", KEY, "us-east", "PIN")]
        print(replies)
        began = failed = time.monotonic()
        while time.monotonic() - failed < 8 and time.monotonic() - began < 90:
            if isinstance(probe("SET", "probe:{us-west/u2}", 1), Error):
                failed = time.monotonic()
            time.sleep(0.1)
    print("pinned:", conn("HS.HOME", KEY), "; errors:", {e: others.errors.count(e) for e in set(others.errors)})
    figure = f"another user's writes failed until {failed - began:.0f} s after the reply (given up at 90); {others.figure}"
    need(not others.errors and replies[0].startswith("ERR"), figure)
    print(figure)
