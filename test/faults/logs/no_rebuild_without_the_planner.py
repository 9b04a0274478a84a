"""Two nodes of six die. Each cell that has lost just one member should be rebuilt after a minute, or at once on `nodes drain`.
None is, if the two were both in the cell of the directory's shard, as only that cell's leader plans.
--control: two other nodes die, which share as many cells.  --drain: the operator drains them, and does not wait for the minute."""
from lib.real import *

isolate("-m", "-n")
with real(regions=("west", "east", "eu"), size=6, shards=6) as c:
    cells = lambda n: {x["shard"] for x in json.loads(c.conn(n)("HS.ADMIN", "DIGEST"))}
    west = c.regions["west"]
    before = {n: cells(n) for n in west}
    dead = ["west-3", "west-4"] if "--control" in sys.argv else ["west-1", "west-2"]
    short = before[dead[0]] ^ before[dead[1]]  # the cells that lose one member
    live = [n for n in west if n not in dead]
    c.stop(*dead, sig=signal.SIGKILL)
    said = ""
    if "--drain" in sys.argv:
        time.sleep(4)
        said = f"; `nodes drain` exits {c.run(live[0], 'nodes', 'drain', *dead, '--no-wait')[0]}"
    lacking = lambda: [s for s in short if sum(s in cells(n) for n in live) < 3]
    patience = 30 if said else 100
    took = c.wait(lambda: not lacking(), patience)
    figure = f"{len(lacking())} of the {len(short)} cells that lost one member still have two replicas after {took or patience} s{said}"
    need(took, figure)
    print(figure)
