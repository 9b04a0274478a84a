"""eu is down while west and east confirm writes. Their folders then go missing, and are declared lost. The cluster serves again, and takes
new writes. Then west's folders turn up, and west is restarted on them. The manual says that it sets its data aside and copies the others'.
At the least, east and eu must go on serving.
--control: west's nodes get their folders back one at a time.
--kill: eu is killed rather than stopped."""
from lib.real import *

with real(shards=2) as c:
    west, east, eu = c.regions.values()
    c.conn("west-1").load(("SET", f"old:{{{r}/u{i}}}", 1) for r in c.regions for i in range(20))
    time.sleep(1)
    c.stop(*eu, sig=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    time.sleep(2)
    c.conn("west-1").load(("SET", f"given-up:{{{r}/u{i}}}", 1) for r in ("west", "east") for i in range(50))
    time.sleep(1)
    c.stop(*west, *east, sig=signal.SIGKILL)
    for n in west + east:
        os.rename(c.data(n), c.data(n) + ".volume")
    c.start(*c.names())
    time.sleep(5)
    c.run("west-1", "declare-lost", "west"), c.run("east-1", "declare-lost", "east")
    need(c.healthy("west-1"), "the orders did not end the wait")
    keys = [f"later:{{{r}/u{i}}}" for r in c.regions for i in range(20)]
    c.conn("west-1").load(("SET", k, 1) for k in keys)
    time.sleep(3)
    for group in [[n] for n in west] if "--control" in sys.argv else [west]:
        c.stop(*group)
        for n in group:
            shutil.rmtree(c.data(n))
            os.rename(c.data(n) + ".volume", c.data(n))
        c.start(*group)
        time.sleep(3)
        c.healthy("eu-1", 10)
    look = lambda: (c.conn("eu-1").pipeline([("GET", k) for k in keys]).count("1"), c.run("eu-1", "status")[1])
    served, said = look()
    stopped = sorted(set(re.findall(r"(?m)^(\w+)-\d: .*final entries conflict", said)))
    figure = f"regions stopped by `final entries conflict`: {stopped}; eu serves {served} of the {len(keys)} writes that were confirmed after the order"
    if stopped:
        c.stop(*c.names())
        c.start(*c.names())
        time.sleep(10)
        again, said = look()
        figure += f"; after a restart of every node, {again}, with {sorted(set(re.findall(r'(?m)^([a-z]+)-.: .*final entries conflict', said)))} stopped"
    need(served == len(keys) and not stopped, figure)
    print(figure)
