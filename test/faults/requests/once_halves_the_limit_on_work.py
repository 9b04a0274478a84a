"""One write may add 30,000 members to a set. It must still do so under ONCE, beside a GET of a missing key.

--control leaves ONCE out.
"""
from lib.dev import *

KEY = "followers:{us-west/shop}"
with cluster("--memory", "256MiB") as c:
    reply = c.conn("us-west").do(KEY, ("GET", "none" + KEY), ("SADD", KEY, *range(30_000)), options=() if "--control" in sys.argv else ("ONCE", "import-1"))
    print(reply if isinstance(reply, Error) else f"{reply[1][1]} members were added")
    sys.exit(isinstance(reply, Error))
