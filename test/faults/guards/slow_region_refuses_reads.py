"""failures.md: "A single slow region does not cause refusals: its LAG grows, and past 1.2 s its reads go to their homes."

eu-north's links carry 500 kB/s. A user of us-west stores 10 MB in small writes, so eu-north is some 20 s behind.
Then us-west's leader is stopped cleanly, as in a rolling restart. In eu-north, a client reads a key of another
us-west user for the next 10 s. The control stops one of us-west's followers instead.
"""
import collections
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "256MiB") as c:
    c.await_ready()
    writer, reader = c.conn("us-west"), c.conn("eu-north")
    need(writer("HS.MOVE", "{us-west/u1}", "us-west", "PIN") == "OK" == writer("SET", "cart:{us-west/u1}", "kettle"), "no first write")
    time.sleep(3)
    for region in REGIONS[:3]:
        c.fault("cap", region, "eu-north", "500kB")
    writer.load((("SET", "photo%d:{us-west/u2}" % i, os.urandom(10_000).hex()) for i in range(500)), 10)

    def reads(seconds):
        seen, until = collections.Counter(), time.monotonic() + seconds
        while time.monotonic() < until:
            seen[reader("GET", "cart:{us-west/u1}")] += 1
        return dict(seen)

    print("behind:", reads(3))
    leader = writer.layout()[0][2][1]
    node = next(n for n in c.nodes("us-west") if n["addr"].endswith(f":{leader}") != ("--control" in sys.argv))
    os.kill(node["pid"], signal.SIGTERM)
    time.sleep(2)
    seen = reads(10)
    print("after the stop:", seen)
    figure = f"eu-north answered {seen.get('kettle', 0)} of {sum(seen.values())} reads, from 2 to 12 s after the stop"
    need(list(seen) == ["kettle"], figure)
    print(figure)
