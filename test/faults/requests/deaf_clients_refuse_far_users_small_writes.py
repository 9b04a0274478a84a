"""Three clients of a shard's leader pipeline GETs and do not read. Small requests are to carry on whatever other
clients do, but a user in another region gets TRYAGAIN for EXPIRE, APPEND or RENAME of a value of 400 kB.

--control leaves the three out."""
import sys, time
from lib.dev import Error, cluster

P = "{eu-west/u}"
with cluster("--port", "0", "--shards", "2", "--memory", "256MiB") as c:
    home = c.conn("eu-west")
    home.load([("SET", P + "file", "f" * 20_000), ("HS.MOVE", P, "eu-west", "PIN")] + [("SET", P + n, "x" * 400_000) for n in "abc"])
    slot = home("CLUSTER", "KEYSLOT", P)
    port = next(r[2][1] for r in home.layout() if r[0] <= slot <= r[1])
    leader = next(i for i, n in enumerate(c.nodes("eu-west")) if n["addr"].endswith(f":{port}"))
    deaf = [c.conn("eu-west", leader) for _ in range(0 if "--control" in sys.argv else 3)]
    for conn in deaf:
        conn.sock.sendall(b"GET {eu-west/u}file\r\n" * 4000)
        time.sleep(1)
    far = c.conn("eu-north")
    replies = [far("EXPIRE", P + "a", 1000), far("APPEND", P + "b", "x"), far("RENAME", P + "c", P + "d")]
    print(replies)
    sys.exit(any(isinstance(r, Error) for r in replies))
