"""One key is changed a little, again and again. No node may use more than three times its `memory` (128 MiB).

By default it is a counter in a hash of 7 KB (HINCRBY). With --string it is a document of 60 KB that is SET with a new
counter in it. --control changes a key that is too short to be logged as a patch, as often."""
from lib.real import *

MEMORY_MIB, STOP_MIB, SECONDS = 128, 1024, 25
control, string = "--control" in sys.argv, "--string" in sys.argv


def resident(c):
    return {n: int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{p.pid}/status").read())[1]) >> 10 for n, p in c.procs.items()}


with real(regions=("west", "east"), shards=3) as c:
    conn, key, writes = c.conn("west-1"), "stats:{west/seller}", 0
    document = os.urandom(4 if control else 30000).hex()
    if not string:
        fields = 1 if control else 100
        until_answered(lambda: conn("HSET", key, *(w for i in range(fields) for w in (f"f{i}", os.urandom(2 if control else 30).hex()))), 10, "no write")
    end = time.monotonic() + SECONDS
    while time.monotonic() < end and max(resident(c).values()) < STOP_MIB:
        batch = [("SET", key, f"{writes + i:012}{document}") for i in range(20)] if string else [("HINCRBY", key, "views", 1)] * 400
        writes += sum(not isinstance(r, Error) for r in conn.pipeline(batch))
    peaks = resident(c)
    print("peak resident MiB:", peaks)
    print(f"after {writes} writes to one key in {SECONDS - (end - time.monotonic()):.0f} s, a node with memory = {MEMORY_MIB} MiB held {max(peaks.values())} MiB")
    sys.exit(max(peaks.values()) > 3 * MEMORY_MIB)
