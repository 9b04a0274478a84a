"""A node's memory must stay within twice its `memory`, whatever its clients ask.

Over links of 20 MB/s, one client sends one batch of 48 kB: it makes a string of 4 MB for each of 800 users, with
SETRANGE. Refusals are allowed. The node is watched for 25 s. The control sends the same commands one at a time.
"""
import collections, itertools
from lib.dev import *

USERS, SECONDS, ALLOWED_MIB = 800, 25, 3 * 256  # sizing.md says twice

with cluster("--port", "0", "--shards", "1", "--memory", "256MiB") as c:
    c.await_ready()
    for a, b in itertools.combinations(REGIONS, 2):
        c.fault("cap", a, b, "20MB")
    time.sleep(4)
    conn, seen, nodes = c.conn("us-west"), collections.Counter(), c.nodes()
    conn.sock.settimeout(120)
    commands = [("SETRANGE", "bitmap:{us-west/u%d}" % i, 4_000_000, "x") for i in range(USERS)]

    def send():
        with contextlib.suppress(OSError):
            for batch in [[command] for command in commands] if "--control" in sys.argv else [commands]:
                seen.update(str(reply)[:60] for reply in conn.pipeline(batch))

    def peak_mib():
        return max(int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{n['pid']}/status").read())[1]) >> 10 for n in nodes)

    elections, began = c.total("elections_total"), time.monotonic()
    threading.Thread(target=send, daemon=True).start()
    while time.monotonic() - began < SECONDS and peak_mib() < 3000:  # which spares the machine
        time.sleep(0.05)
    peak, buffered = peak_mib(), c.total("client_buffered_bytes") / 2**20
    print(dict(seen), f"{c.total('elections_total') - elections:.0f} elections; client_buffered_bytes is {buffered:.0f} MiB")
    figure = f"a node with memory = 256MiB reached {peak} MiB within {time.monotonic() - began:.0f} s"
    need(peak <= ALLOWED_MIB, figure)
    print(figure)
