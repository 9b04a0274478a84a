"""Two nodes in each of west and east lose their folders, which have writes that nobody else has, and are declared lost as status says. The
cluster goes on. Later east's two folders turn up. East is restarted on them, and its third node, which was never declared, is 8 s late.
"If what was declared lost comes back after all, it sets its data aside and copies the others'": no replica may stop with `final entries conflict`.
--far: the logs have moved on, and the third node is on time but empty.
--control: all three start together."""
from lib.real import *

far = "--far" in sys.argv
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
    if far:
        c.conn("west-1").load((("SET", f"big{i % 40}", os.urandom(20000).hex()) for i in range(3500)), batch=10)
    time.sleep(4)
    c.stop(*east)
    for n in east[:2]:
        shutil.rmtree(c.data(n))
        os.rename(c.data(n) + ".volume", c.data(n))
    if far:
        shutil.rmtree(c.data("east-3"))
    c.start(*east[:2])
    time.sleep(0 if far or "--control" in sys.argv else 8)
    c.start("east-3")
    time.sleep(2)
    healthy, said = c.healthy("west-1", 100 if far else 30), c.run("west-1", "status")[1]
    stopped, queue = sorted(set(re.findall(r"(?m)^(\S+): .*final entries conflict", said))), re.findall(r"copying shards.*", said)
    figure = f"status is {'healthy' if healthy else 'not healthy'}; stopped by `final entries conflict`: {stopped}; {queue}"
    need(healthy, figure)
    print(figure)
