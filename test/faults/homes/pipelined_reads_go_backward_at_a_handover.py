"""One connection, which does not wait for replies (as a multiplexing client does not), reads a key three times, and
writes another user's key in between. Another client sets the key to 1 and then to 2. The shard's leader is stopped
in the orderly way (SIGTERM), and hands over. The reader is connected to another node. Its reads must not go backward.

--control stops the leader a second later, when all has been answered.
"""
from lib.dev import *

CONTROL, ROUNDS = "--control" in sys.argv, 6


def send(conn, *commands):
    conn.sock.sendall(b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in c) for c in commands))


with cluster("--shards", "1") as c:
    backward = 0
    for i in range(ROUNDS):
        c.await_ready(), time.sleep(2)
        host, port, *_ = c.conn("us-west").layout()[0][2]
        leader = next(n for n in c.nodes() if n["addr"] == f"{host}:{port}")
        other = next(n for n in c.nodes("us-west") if n["name"] != leader["name"])
        reader, writer = Conn(other["addr"]), Conn(other["addr"])
        key, unrelated = "status:{us-west/ann%d}" % i, "seen:{us-west/bob}"
        need(writer("SET", key, 0) == "OK" == reader("SET", unrelated, 0), "no first write"), time.sleep(0.3)
        began = time.monotonic()
        at = lambda ms: time.sleep(max(0, began + ms / 1000 - time.monotonic()))
        send(writer, ("SET", key, "1"))
        at(10), send(reader, ("HS.DO", key, "READ", "strong", "RUN", "2", "GET", key))
        at(52), send(reader, ("SET", unrelated, "1"), ("GET", key))
        at(78), send(reader, ("GET", key))
        at(83), send(writer, ("SET", key, "2"))
        at(1090 if CONTROL else 90), os.kill(leader["pid"], signal.SIGTERM)
        first, _, second, third = [reader._reply() for _ in range(4)]
        seen = [first if isinstance(first, Error) else first[1][0], second, third]
        values = [v for v in seen if not isinstance(v, Error)]
        backward += values != sorted(values)
        print(f"round {i}: the connection read {seen}; the writes got {[writer._reply() for _ in range(2)]}", flush=True)
        until_answered(lambda: Error() if any(n["name"] == leader["name"] and n["pid"] == leader["pid"] and n["state"] == "running" for n in c.nodes()) else "", 20, "the leader did not stop")
        c.fault("start", leader["name"])
    print(f"the reads went backward in {backward} of {ROUNDS} rounds")
    sys.exit(bool(backward))
