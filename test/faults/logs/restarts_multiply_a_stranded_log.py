"""kept_log is "the most log that a node keeps", but for writes that two regions lack. Two of four regions are dark, so the log is just over its size.
Two of west's nodes then die, and the third is restarted a few times. Nobody writes any more, so its log must not grow much.
--control: it is not restarted.  --term: by SIGTERM.  PAUSE: the seconds between restarts."""
from lib.real import *

isolate("-m", "-n")
with real(shards=4, regions=("west", "east", "eu", "north"), top='kept_log = "128MiB"') as c:
    west, east, eu, north = c.regions.values()
    mib = lambda: 32 * sum(f.endswith(".log") for f in os.listdir(c.data("west-1") + "/log"))
    c.stop(*eu, *north)
    time.sleep(2)
    conn, i = c.conn("west-1"), 0
    while mib() < 192 and i < 400:
        conn.pipeline([("SET", f"k{{west/u{(i * 40 + j) % 400}}}", os.urandom(15000).hex()) for j in range(40)])
        i += 1
    sizes = [mib()]
    c.stop("west-2", "west-3", sig=signal.SIGKILL)
    for _ in range(7):
        time.sleep(float(os.environ.get("PAUSE", 8)))
        if sizes.append(mib()) or sizes[-1] > 1000:
            break
        if "--control" not in sys.argv:
            c.stop("west-1", sig=signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
            c.start("west-1")
    figure = f"with a kept_log of 128 MiB and no writes, west-1's log had {sizes} MiB"
    need(sizes[-1] <= 2 * sizes[0], figure)
    print(figure)
