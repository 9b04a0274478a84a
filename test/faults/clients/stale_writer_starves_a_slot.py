"""A Node.js cluster client that only writes is never redirected, so it goes on sending a slot's writes to a node that no longer
leads it. Here it always has twenty waiting there. Another such client's writes at the leader must be confirmed. --control leaves the first out."""
from lib.dev import *


def node_redis(port):
    conn = Conn(f"127.0.0.1:{port}")
    conn("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
    return conn


def write_on(conn):
    pair = b"*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n*1\r\n$6\r\nDBSIZE\r\n" % (len(KEY), KEY.encode())  # which holds up the connection for as long as the write takes
    conn.sock.sendall(pair * 20)
    while not done.is_set():
        conn._reply(), conn._reply()
        conn.sock.sendall(pair)


KEY, done = "count:{eu-west/1}", threading.Event()
with cluster("--memory", "128MiB") as c:
    time.sleep(4)
    any_key = c.conn("eu-west")
    slot, claims = any_key("CLUSTER", "KEYSLOT", KEY), any_key("CLUSTER", "SLOTS")
    leader = next(claim[2][1] for claim in claims if claim[0] <= slot <= claim[1])
    other = next(claim[2][1] for claim in claims if claim[2][1] != leader)
    writer = threading.Thread(target=write_on, args=[node_redis(other)], daemon=True)
    if "--control" not in sys.argv:
        writer.start(), time.sleep(2)
    conn = node_redis(leader)
    results = [timed_ms(lambda: conn("INCR", KEY)) for _ in range(5)]
    done.set()
    print(*(f"{reply} after {ms:.0f} ms" for reply, ms in results), sep="\n")
    sys.exit(any(isinstance(reply, Error) for reply, _ in results[1:]))
