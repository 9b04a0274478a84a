"""configuration.md: repeating over UDP "stops if the link turns out to be full".

us-west's links are real TCP and UDP, of 10 Mbit/s with a deep queue, and its writes fill 70% of them. They then lose one packet in 1,000.
With --control a firewall blocks UDP. Needs root and nft."""
from lib.real import *

from lib.wires import Users, wired

RATE, WRITERS, SECONDS = 1.25e6, 78, 20
with wired(shards=1, regions=REGIONS[:3]) as c:
    for name in [f"{r}-1" for r in c.regions] * ("--control" in sys.argv):
        with c.beside(name):
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet t { chain out { type filter hook output priority 0; meta l4proto udp drop; }\n}")
    users = Users(c)
    users.add("us-west-1", "us-west", WRITERS, pause=0.2, size=2000)
    users.start()
    time.sleep(12)  # new connections have stopped repeating
    for other in REGIONS[1:3]:
        c.link("us-west", other, rate=RATE, queue=600, loss=0.001)
    time.sleep(10)
    began, before = time.monotonic(), c.link("us-west", "us-east")
    time.sleep(SECONDS)
    tcp, udp, _ = ((b - a) / SECONDS / RATE for a, b in zip(before, c.link("us-west", "us-east")))
    users.stop()
print(f"{users.between(began, began + SECONDS)[1]}, of {WRITERS * 5 * SECONDS} that were due; the link was {tcp + udp:.0%} full, {udp:.0%} with repeats")
sys.exit(tcp + udp > 0.95 and udp > 0.1)
