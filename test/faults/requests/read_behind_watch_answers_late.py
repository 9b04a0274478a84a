"""A client pipelines WATCH and GET for a user whose home, with one more region, is dark.
Both must be answered within 1.8 s: the manual's list of later starts has only EXEC behind WATCH.

--control sends EXISTS in the place of WATCH.
"""
from lib.dev import *

KEY = "balance:{us-west/u42}"
with cluster("--memory", "256MiB") as c:
    conn = c.conn("eu-west")
    until_answered(lambda: c.conn("us-west")("SET", KEY, 1), 10, "the write was refused")
    c.fault("kill", "us-west", "us-east")
    time.sleep(3)
    replies, ms = timed_ms(lambda: conn.pipeline([("EXISTS" if "--control" in sys.argv else "WATCH", KEY), ("GET", KEY)]))
    print(replies)
    print(f"the GET was answered after {ms:.0f} ms")
    sys.exit(ms > 1850)
