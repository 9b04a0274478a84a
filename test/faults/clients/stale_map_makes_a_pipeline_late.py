"""A cluster client of go-redis sends one user's 14,000 writes to a node that no longer leads their slot. They must all be answered
well within its timeout, or it sends them again. --control sends them to the leader."""
from lib.dev import *

KEY = "a-counter-with-a-name-of-some-length:{eu-west/1}"
with cluster("--memory", "128MiB") as c:
    time.sleep(4)
    any_key = c.conn("eu-west")
    slot, claims = any_key("CLUSTER", "KEYSLOT", KEY), any_key("CLUSTER", "SLOTS")
    leader = next(claim[2][1] for claim in claims if claim[0] <= slot <= claim[1])
    conn = Conn(f"127.0.0.1:{next(claim[2][1] for claim in claims if (claim[2][1] == leader) == ('--control' in sys.argv))}")
    conn.sock.settimeout(60), conn("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
    replies, ms = timed_ms(lambda: conn.pipeline([("INCR", KEY)] * 14_000))
    print(f"answered in {ms:.0f} ms, and {sum(isinstance(reply, int) for reply in replies)} ran")
    sys.exit(ms > 2000)
