"""limits.md says of a batch "Slowed. Nothing fails, however large the batch". Loaders each send one batch of 4 kB writes in a single send, and wait for its replies.
While other processes share the node's processors, the node takes some batches for live traffic, and refuses thousands of their writes as `overloaded`.
--control leaves the other processes out. --renamed gives a name that gets no spool."""
from lib.real import *

LOADERS, WRITES = 40, 2500
request = lambda key: b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$4000\r\n%s\r\n" % (len(key), key, b"x" * 4000)


def load(batch, delay):
    conn, replies = c.conn("west-1"), b""
    conn.sock.settimeout(90)
    conn("CLIENT", "SETINFO", "LIB-NAME", "other" if "--renamed" in sys.argv else "redis-py")
    time.sleep(delay)
    conn.sock.sendall(batch)
    while replies.count(b"\n") < WRITES:
        replies += conn.sock.recv(1 << 20) or sys.exit("closed")
    refused.append(replies.count(b"-TRYAGAIN: overloaded"))


with real(regions=("west", "east"), top='kept_log = "64MiB"') as c:
    time.sleep(2)
    batches = [b"".join(request(b"o:{west/j%du%d}" % (j, n % 100)) for n in range(WRITES)) for j in range(LOADERS)]
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(0 if "--control" in sys.argv else 3 * len(os.sched_getaffinity(0)))]
    refused, threads = [], [threading.Thread(target=load, args=(batch, j * 0.02)) for j, batch in enumerate(batches)]
    try:
        [t.start() for t in threads]
        [t.join() for t in threads]
    finally:
        [h.kill() for h in hogs]
    print(f"{len(refused)} batches ended; writes refused in each that had any:", [n for n in refused if n])
    sys.exit(any(refused) or len(refused) < LOADERS)
