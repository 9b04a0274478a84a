"""upgrading.md: "If the region has three zones and status is healthy, you can restart a whole zone at once."

A zone is down for over a minute, and returns. Once status is healthy, the operator stops another zone. The region must go on serving its users itself.
With --control the first zone is down for 5 s."""
from lib.operator_kit import *


def zone(name):
    return "abc"[(int(name.split("-")[1]) - 1) % 3]


class Zoned(Real):
    def entry(self, n):
        return super().entry(n).replace(" }", f', zone = "{zone(n)}" }}')


with started(Zoned, shards=12, size=6, regions=("west", "east")) as c:
    c.conn("west-1").load((("SET", f"pad:{i}", noise(2000)) for i in range(10000)), 200)
    of = lambda z: [n for n in c.regions["west"] if zone(n) == z]
    c.stop(*of("a")), time.sleep(5 if control else 90), c.start(*of("a"))
    need(c.healthy("west-1", 120), "the trial is void: the zone did not return")
    print(c.run("west-1", "status")[1], c.run("west-1", "nodes")[1])
    c.stop(*of("b"))
    time.sleep(8)
    print(status := c.run("west-3", "status")[1])
    sys.exit(not re.search(r"(?m)^west .* 4/6 +12/12 ", status))
