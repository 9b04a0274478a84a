"""A client sends WATCH after MULTI, by mistake, and another changes the key. WATCH gets an error, so EXEC must fail, as it does in Valkey 9.1.

--control sends WATCH before MULTI.
"""
from lib.dev import *

KEY = "balance:{us-west/u42}"
with cluster("--memory", "256MiB") as c:
    conn, other, start = c.conn("us-west"), c.conn("us-west", 1), [("MULTI",), ("WATCH", KEY)]
    until_answered(lambda: other("SET", KEY, 100), 10, "the write was refused")
    print(conn.pipeline(start[::-1] if "--control" in sys.argv else start))
    other("INCRBY", KEY, 500)
    done = conn.pipeline([("SET", KEY, 90), ("EXEC",)])[1]
    print(f"EXEC replied {done!r}, and the balance is {conn('GET', KEY)}")
    sys.exit(isinstance(done, list))
