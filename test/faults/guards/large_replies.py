"""Many large replies at once must not take a node far past its memory, or cost it the lead."""
from concurrent.futures import ThreadPoolExecutor
from lib.dev import *

ALLOWED_MIB = 3 * 64  # by docs/operating/sizing.md

with cluster("--port", "0") as c:
    c.restart(memory="64MiB")
    keys, value = ["v%d:{us-west/u%d}" % (i, i % 4) for i in range(28)], os.urandom(4 << 20).hex()
    c.conn("us-west").load((("SET", key, value) for key in keys), 1)
    time.sleep(4)

    def read(i):
        with contextlib.suppress(OSError):
            c.conn("us-west")("MGET", *keys[i % 4::4])

    elections = c.total("elections_total")
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(read, range(100)))
    time.sleep(3)
    elections = c.total("elections_total") - elections
    peak = max(int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{n['pid']}/status").read())[1]) >> 10 for n in c.nodes())
    figure = f"a node with memory = 64MiB peaked at {peak} MiB; {elections:.0f} elections"
    need(peak <= ALLOWED_MIB and not elections, figure)
    print(figure)
