"""failures.md: when a node dies, its writes end in UNKNOWN, "except for those with a ONCE id, which are sent again for you".

A client of another node pipelines five ONCE writes for one user, and the shard's leader dies while it has them. Only the last is sent
again. With --control the five are for five users.
"""
from lib.dev import *

ROUNDS, WRITES = 3, 5

with cluster("--port", "0", "--shards", "1") as c:
    unknown = 0
    for number in range(ROUNDS):
        port = c.conn("us-west").layout()[0][2][1]
        leader, other, _ = sorted(c.nodes("us-west"), key=lambda n: not n["addr"].endswith(f":{port}"))
        conn = Conn(other["addr"])
        keys = ["orders:{us-west/u%d-%d}" % (number, i if "--control" in sys.argv else 0) for i in range(WRITES)]
        conn("SET", "warm:{us-west/w}", 1)
        threading.Timer(0.02, os.kill, (leader["pid"], signal.SIGKILL)).start()
        replies = conn.pipeline([("HS.DO", key, "ONCE", i, "RUN", 3, "RPUSH", key, i) for i, key in enumerate(keys)])
        print([r.split()[0] if isinstance(r, Error) else r[1] for r in replies])
        unknown += sum(isinstance(r, Error) for r in replies)
        c.fault("start", leader["name"])
        c.await_ready()
        time.sleep(1)
    print(f"{unknown} of {ROUNDS * WRITES} writes with ONCE ids got an error")
    sys.exit(unknown > 0)
