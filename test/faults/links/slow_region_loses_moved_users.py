"""failures.md: "A single slow region does not cause refusals: its LAG grows, and past 1.2 s its reads go to their homes."

eu-north's links are thin, and it is some 15 s behind in lane us-west. Twelve users of us-west then travel to us-east, and twelve new ones
sign up there. eu-north is no party to either, and reads them all. With --control they write in us-west, and the new ones are named for it."""
from lib.dev import *

control = "--control" in sys.argv
with cluster("--shards", "1") as c:
    west, north = c.conn("us-west"), c.conn("eu-north")
    travellers = ["cart{us-west/traveller%d}" % i for i in range(12)]
    newcomers = ["cart{%snew%d}" % ("us-west/" * control, i) for i in range(48)]
    newcomers = [k for k in newcomers if west.home(k)["lane"] == "us-west"][:12]
    west.load(("SET", k, "old") for k in travellers)
    for other in REGIONS[:3]:
        c.fault("cap", "eu-north", other, "400kB")
    west.load((("SET", "bulk{us-west/%d}" % i, os.urandom(10_000).hex()) for i in range(500)), 50)
    time.sleep(2)
    before = north.pipeline([("GET", k) for k in travellers])
    need(before == ["old"] * 12, f"eu-north refused reads even before anybody moved: {set(before)}")
    elsewhere = c.conn("us-west" if control else "us-east")
    elsewhere.load([*(("HS.MOVE", k, "us-west" if control else "us-east") for k in travellers), *(("SET", k, "new") for k in travellers + newcomers)])
    began, refused, asked, causes = time.monotonic(), 0, 0, set()
    while time.monotonic() - began < 60:
        replies = north.pipeline([("GET", k) for k in travellers + newcomers])
        errors = [r for r in replies if isinstance(r, Error)]
        refused, asked, causes = refused + len(errors), asked + len(replies), causes | set(errors)
        if not errors:
            break
    print(*causes, sep="\n")
    print(f"{refused} of {asked} reads in eu-north were refused, for {time.monotonic() - began:.0f} s")
    sys.exit(refused > 0)
