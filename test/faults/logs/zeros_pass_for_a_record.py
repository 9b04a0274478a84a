"""Part of one log segment reads as zeros. At one offset, which depends on the segment's random salt, eight zeros are a sound frame
with an empty record, and the node then never starts again. That offset is within 1 segment of 128, so the script restarts the cluster until
a node has such a segment, fills it, and zeroes it but for its header.  --control: it zeroes a segment that has another salt."""
import struct
from lib.real import *


def seed_of_zeros():
    """The seed from which CRC-32C of a length of zero is zero."""
    crc = 0xFFFFFFFF
    for _ in range(32):
        crc = ((crc ^ 0x82F63B78) << 1 | 1) & 0xFFFFFFFF if crc >> 31 else crc << 1
    return crc ^ 0xFFFFFFFF


isolate("-m", "-n")
with real(regions=("west", "east"), shards=1, top='kept_log = "64MiB"') as c:
    def newest(n):
        return max(c.data(n) + "/log/" + f for f in os.listdir(c.data(n) + "/log") if f.endswith(".log"))

    def unlucky(n):
        return 1 << 16 < struct.unpack("<I", open(newest(n), "rb").read(20)[16:])[0] ^ seed_of_zeros() < 30 << 20

    for restarts in range(200):
        if victim := next((n for n in c.names() if unlucky(n) != ("--control" in sys.argv)), None):
            break
        old = [newest(n) for n in c.names()]
        c.stop(*c.names(), sig=signal.SIGKILL)
        c.start(*c.names())
        need(c.wait(lambda: not set(old) & {newest(n) for n in c.names()}, 20), "no new segments")
    need(victim and c.healthy(victim, 60), "no such segment came up")
    segment, conn = newest(victim), c.conn("west-1")
    while newest(victim) == segment:
        conn.load(("SET", f"k:{{west/u{i}}}", os.urandom(25_000).hex()) for i in range(10))
    c.stop(victim)
    with open(segment, "r+b") as f:
        f.seek(4096)
        f.write(bytes((32 << 20) - 4096))
    exits = 0
    while exits < 3:
        c.start(victim)
        c.wait(lambda: c.procs[victim].poll() is not None or " 200 " in c.http(victim, "/readyz")[:15], 30)
        if c.procs[victim].poll() is None:
            break
        exits += 1
    figure = f"{victim} exited at {exits} of 3 starts" + f": {open(f'{c.dir}/{victim}.log').readlines()[-1].strip().replace(c.dir, '')}" * bool(exits)
    need(not exits and c.healthy(victim, 30), figure)
    print(figure)
