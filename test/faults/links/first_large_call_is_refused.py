"""limits.md: only a link that cannot carry a large write in time refuses it as "too large for the link".

The links are real TCP, of 1 Gbit/s and the reference round trips, and are idle. A user of us-west who is in eu-north stores 300 kB, once in
70 s. The kernel has BBR, and slow start after idle is off, as the manual advises. With --control the user's home is eu-west. Needs root."""
from lib.real import *

from lib.wires import wired

home = "eu-west" if "--control" in sys.argv else "us-west"
with wired(shards=1, sysctls=[("tcp_slow_start_after_idle", 0)]) as c:
    conn, key = c.conn("eu-north-1"), "photo{us-west/u}"
    until_answered(lambda: conn("HS.MOVE", key, home, "PIN"), 20, "cannot pin")
    replies = []
    for i in range(3):
        time.sleep(70 if i else 3)
        reply, ms = timed_ms(lambda: conn("SET", key, os.urandom(150_000).hex()))
        print(f"{reply}, after {ms:.0f} ms", flush=True)
        replies.append(reply)
refused = sum(r != "OK" for r in replies)
print(f"{refused} of 3 writes of 300 kB were refused on an idle link of 1 Gbit/s")
sys.exit(refused > 0)
