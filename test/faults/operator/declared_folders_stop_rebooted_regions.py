"""Two nodes in each of west and east lose their folders, and are declared lost as status says. The cluster goes on. Later east's two folders turn up, and are
put back while the cluster is powered off. All start again, east's third node 8 s late. "If what was declared lost comes back after all, it sets its data
aside and copies the others'". But the rebooted, sound regions stop with `final entries conflict`, and status tells the operator to empty them.
--both: west's folders are put back too.  --eu: west stays up.  --control: the folders stay away.  --on-time: no node is late.
--restart then restarts the stopped nodes, and --follow empties them, as status says."""
from lib.real import *

with real(shards=4, top='kept_log = "16MiB"') as c:
    west, east, eu = c.regions.values()
    write = lambda name, regions: c.conn("west-1").load(("SET", f"{name}:{{{r}/u{i}}}", 1) for r in regions for i in range(50))
    write("old", c.regions)
    time.sleep(1)
    c.stop("west-3", "east-3", *eu)
    time.sleep(2)
    write("given-up", ("west", "east"))
    time.sleep(1)
    c.power_off(*(gone := west[:2] + east[:2]), sig=signal.SIGKILL)
    for n in gone:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*c.names())
    time.sleep(5)
    for _ in range(4):
        for n in gone:
            c.run(n, "declare-lost", n)
        if c.healthy("west-1", 6):
            break
    need(c.healthy("west-1"), "the orders did not end the wait")
    write("later", c.regions)
    time.sleep(4)
    c.power_off(*(off := east + eu if "--eu" in sys.argv else c.names()))
    back = gone if "--both" in sys.argv else east[:2]
    for n in back * ("--control" not in sys.argv):
        shutil.rmtree(c.data(n))
        os.rename(c.data(n) + ".volume", c.data(n))
    late = ["east-3"] + ["west-3"] * ("--both" in sys.argv)
    c.start(*(n for n in off if n not in late))
    time.sleep(0 if "--on-time" in sys.argv else 8)
    c.start(*late)
    time.sleep(2)
    healthy, said = c.healthy("west-1", 20), c.run("west-1", "status")[1]
    stopped = sorted(set(re.findall(r"(?m)^(\S+): .*final entries conflict", said)))
    print(f"status is {'healthy' if healthy else 'not healthy'}; stopped by `final entries conflict`: {stopped}")
    if stopped and {"--restart", "--follow"} & set(sys.argv):
        c.stop(*stopped)
        for n in stopped * ("--follow" in sys.argv):
            shutil.rmtree(c.data(n))
        c.start(*stopped)
        time.sleep(2)
        print("afterwards healthy:", c.healthy("west-1", 20), *[line[:500] for line in c.run("west-1", "status")[1].splitlines() if "waiting" in line], sep="\n")
    got = c.conn("eu-1").pipeline([("GET", f"later:{{{r}/u{i}}}") for r in c.regions for i in range(50)])
    print(f"of 150 later writes, {got.count('1')} are served and {got.count(None)} absent")
    sys.exit(bool(stopped) or None in got)
