"""One client sends one batch of 60 kB: some GETEXs of a short value, then 1,500 of a value of 2 MB. It does not read.
A connection may hold 64 MiB, and at twice its buffers' limit (256 MiB here) a node is to refuse writes that return
data. Instead the node runs the refused ones again and again, and keeps every reply, far past its memory of 256 MiB.
The script hangs up at 2 GiB.

--control leaves the short values out. --many has 40 clients send only large ones."""
import re, sys, time
from lib.dev import cluster

MIB = 1 << 20
many = "--many" in sys.argv


def resident(node):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{node['pid']}/status").read())[1]) * 1024


with cluster("--port", "0", "--shards", "2", "--memory", "256MiB") as c:
    c.conn("eu-west").load([("SET", "{eu-west/u}small", "s"), ("SET", "{eu-west/u}large", "x" * 2_000_000)])
    c.conn("eu-west")("HS.MOVE", "{eu-west/u}", "eu-west", "PIN")
    probe = c.conn("eu-west")
    slot = probe("CLUSTER", "KEYSLOT", "{eu-west/u}")
    port = next(r[2][1] for r in probe.layout() if r[0] <= slot <= r[1])
    index, node = next((i, n) for i, n in enumerate(c.nodes("eu-west")) if not n["addr"].endswith(f":{port}"))  # not the leader
    probe, clients = c.conn("eu-west", index), [c.conn("eu-west", index) for _ in range(40 if many else 1)]
    small = b"" if many or "--control" in sys.argv else b"GETEX {eu-west/u}small EX 100000\r\n" * 40
    for client in clients:
        client.sock.sendall(small + b"GETEX {eu-west/u}large EX 100000\r\n" * 1500)
    start, held, rss = time.monotonic(), 0, 0
    while time.monotonic() - start < 28 and held < 2048 * MIB:
        time.sleep(0.5)
        held = max(held, int(re.search(r"client_buffered_bytes:(\d+)", probe("INFO", "clients"))[1]))
        rss = max(rss, resident(node))
    print(f"after {time.monotonic() - start:.0f} s the node had buffered {held // MIB} MiB, and {rss // MIB} MiB were resident")
    sys.exit(0 if held < 512 * MIB else 1)
