"""failures.md: when a node dies, its writes end in UNKNOWN, "except for those with a ONCE id, which are sent again for you".

A client of another node pipelines 500 ONCE writes for one user, and the shard's leader dies while it has them. The first 244 end in UNKNOWN.
  --long-ids  four clients send 250 each, to a far home, with ids of 250 bytes. Each copy carries its successors' ids, and most are refused.
  --control   200 writes, or with --long-ids, ids of 16 bytes
"""
from lib.dev import *
import collections

CONTROL, LONG = "--control" in sys.argv, "--long-ids" in sys.argv
CLIENTS, WRITES, ID_BYTES, HOME = (4, 250, 16 if CONTROL else 250, "eu-west") if LONG else (1, 200 if CONTROL else 500, 36, "us-west")

with cluster("--port", "0", "--shards", "1") as c:
    port = c.conn("us-west").layout()[0][2][1]
    leader, other, _ = sorted(c.nodes("us-west"), key=lambda n: not n["addr"].endswith(f":{port}"))
    conns, replies = {"orders:{%s/u%d}" % (HOME, i): Conn(other["addr"]) for i in range(CLIENTS)}, []
    for key, conn in conns.items():
        until_answered(lambda: conn("HS.MOVE", key, HOME, "PIN"), 10, "cannot pin")

    def send(key, conn):
        replies.extend(conn.pipeline([("HS.DO", key, "ONCE", str(i).zfill(ID_BYTES), "RUN", 3, "RPUSH", key, i) for i in range(WRITES)]))

    threads = [threading.Thread(target=send, args=pair) for pair in conns.items()]
    os.kill(leader["pid"], signal.SIGSTOP)  # so that it surely has them
    for thread in threads:
        thread.start()
    time.sleep(0.05)
    os.kill(leader["pid"], signal.SIGKILL)
    for thread in threads:
        thread.join()
    print(dict(collections.Counter(r[:70] if isinstance(r, Error) else "confirmed" for r in replies)))
    sys.exit(any(isinstance(r, Error) and r.startswith("UNKNOWN") for r in replies))
