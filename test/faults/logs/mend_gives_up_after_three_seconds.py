"""One bit flips in west-1's log, in an entry that west-2 has. Later writes are sound on west-1's disk, and on no other that is left.
west-1 is started 5 s before west-2. It has given up mending its log by then, and never tries again, so the cell goes on without those writes.
--control: west-2 is started first.  --segment: a whole file of the log is missing instead."""
from lib.real import *

isolate("-m", "-n")
with real(regions=("west", "east"), shards=1) as c:
    keys = [f"balance:{{west/u{i}}}" for i in range(100)]
    conn = c.conn("west-3")
    conn.load(("SET", k, 5) for k in keys)
    time.sleep(1)
    def new_segment():
        if "--segment" in sys.argv:
            c.stop("west-1")
            c.start("west-1")
            need(c.healthy("west-1"), "west-1 did not come back")
    new_segment()
    conn.load([("SET", "note:{west/u1}", "flip-a-bit-here")])
    time.sleep(1)
    new_segment()
    c.power_off("west-2")  # so it has the note, but not what follows
    conn.load(("SET", k, 800) for k in keys)
    time.sleep(1)

    c.power_off(*c.names(), sig=signal.SIGKILL)
    for n in "west-3", *c.regions["east"]:
        shutil.rmtree(c.data(n))
    log, found = c.data("west-1") + "/log/", 0
    for name in [n for n in os.listdir(log) if n.endswith(".log")]:
        with open(log + name, "r+b") as f:
            if (at := f.read().find(b"flip-a-bit-here")) >= 0:
                found += 1
                f.seek(at)
                os.remove(log + name) if "--segment" in sys.argv else f.write(b"g")
    need(found == 1, "the note is not in the log")

    first, second = ("west-2", "west-1") if "--control" in sys.argv else ("west-1", "west-2")
    c.start(first)
    time.sleep(5)
    c.start(second, "west-3", *c.regions["east"])
    healthy = c.confirm_move("west-1", 30)  # as one region of two is lost, and the other has rebooted
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    mended = "has mended its log" in open(c.dir + "/west-1.log").read()
    figure = (f"{got.count('5')} of {len(keys)} balances that were confirmed at 800 read as 5, and {sum(isinstance(g, Error) for g in got)} are refused; "
              f"status is {'healthy' if healthy else 'not healthy'}; west-1 {'mended' if mended else 'did not mend'} its log")
    need(got.count("800") == len(keys), figure)
    print(figure)
