"""A list holds a million equal flags. One HS.DO of 2.5 kB asks for their positions 60 times (LPOS key x COUNT 0).

A reply may have 64 MiB, and a node whose `memory` is 128 MiB may use three times that. No fault is injected.
--control asks for the elements themselves instead (LRANGE key 0 -1), which gets the error that names the limit."""
from lib.real import *

CONTROL, KEY, LIMIT_MIB = "--control" in sys.argv, "flags:{west/a}", 64
COMMAND = ("LRANGE", KEY, 0, -1) if CONTROL else ("LPOS", KEY, "x", "COUNT", 0)


def ask(conn, times):
    """Returns the start of the reply, and its size in MiB."""
    words = [str(w).encode() for w in ("HS.DO", KEY, "RUN", *(len(COMMAND), *COMMAND) * times)]
    conn.sock.settimeout(90)
    conn.sock.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
    size = len(start := conn.sock.recv(90))
    conn.sock.settimeout(1)
    with contextlib.suppress(OSError):
        while more := conn.sock.recv(1 << 20):
            size += len(more)
    return start if start[:1] == b"-" else b"an array", size >> 20


with real(regions=("west", "east"), shards=1) as c:
    port = c.conn("west-1").layout()[0][2][1]
    leader = next(n for n in c.names() if c.port(n) == port)
    peak = lambda: int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{c.procs[leader].pid}/status").read())[1]) >> 10
    conn = c.conn(leader)
    for _ in range(20):
        until_answered(lambda: conn("RPUSH", KEY, *["x"] * 50000), 20, "the load was refused")
    largest, before = 0, peak()
    for times in 10, 60:
        start, size = ask(c.conn(leader), times)
        largest = max(largest, size)
        print(f"{times} times: {size} MiB, {start}; the leader's peak is {peak()} MiB, from {before}", flush=True)
    sys.exit(largest > LIMIT_MIB or peak() > 6 * 128)
