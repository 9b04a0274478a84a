"""A MULTI with a send must write nothing if any of its commands fails. Here the failing one has no key: SELECT 1, or PING with two words.
--control fails a command with a key in its place."""
from lib.dev import *

with cluster("--memory", "256MiB") as c:
    conn, wrong = c.conn("us-west"), 0
    for i, failing in enumerate([("INCRBY", "other:{ann}", "x")] if "--control" in sys.argv else [("SELECT", 1), ("PING", "a", "b")]):
        reply = conn.pipeline([("MULTI",), failing, ("DECRBY", f"balance{i}:{{ann}}", 300), ("HS.SEND", "INCRBY", f"balance{i}:{{bob}}", 300), ("EXEC",)])[-1]
        time.sleep(2)
        print(failing, "gives", reply, "and leaves", left := conn("MGET", f"balance{i}:{{ann}}", f"balance{i}:{{bob}}"))
        wrong += left != [None, None]
    sys.exit(bool(wrong))
