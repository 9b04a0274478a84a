"""Folders go missing and come back, and none is ever lost or old. A node that has served from two folders is started on the earlier one, which nobody notices.
The confirmed balances are then only in folders that are not mounted, so the shard must wait for those, and not serve older balances.

  (default)    west-1 first serves from the folder beneath its mount point in a recovery that a true `vouch` ends
  --witnesses  no order at all: west-1 gets its volume back at a restart at which the other two of its region lack theirs
  --control    the same, but that recovery is an ordinary one (eu answers), or the other two have their volumes then"""
from lib.real import *

WITNESSES, CONTROL = "--witnesses" in sys.argv, "--control" in sys.argv
with real(regions=("west", "east") if WITNESSES else ("west", "east", "eu"), shards=1) as c:
    keys, on = [f"balance:{{west/u{i}}}" for i in range(100)], {n: "volume" for n in c.names()}
    west, east, eu = (c.regions.get(r, []) for r in ("west", "east", "eu"))

    def mount(folder, *nodes):
        for n in nodes:
            os.rename(c.data(n), f"{c.data(n)}.{on[n]}")
            with contextlib.suppress(FileNotFoundError):
                os.rename(f"{c.data(n)}.{folder}", c.data(n))
            on[n] = folder

    def write(value):
        c.conn("west-2").load(("SET", k, value) for k in keys)

    def read():
        with contextlib.suppress(OSError):
            return c.conn("west-2").pipeline([("GET", k) for k in keys])
        return []

    write(100)
    time.sleep(1)
    if WITNESSES:
        c.power_off("west-1")
        mount("beneath", "west-1")
        c.start("west-1")
        need(c.healthy("west-2"), "west-1 did not catch up")
        time.sleep(1)
        c.power_off(*west)
        mount("volume", "west-1")
        if not CONTROL:
            mount("beneath", "west-2", "west-3")
        c.start(*west)
        need(c.healthy("west-2"), "west did not recover")
        earlier = "beneath"
    else:
        c.power_off(*west, *([] if CONTROL else eu))
        mount("beneath", "west-1")
        c.start(*west)
        if CONTROL:
            need(c.healthy("west-2"), "west did not recover")
            c.power_off(*eu)
        else:
            time.sleep(4)
            print(c.run("west-2", "status")[1])
            vouched = c.run("west-2", "vouch")
            print("vouch:", vouched)
            if vouched[0]:  # refused, so eu has to answer
                c.start(*eu)
                need(c.healthy("west-2"), "west did not recover")
                c.power_off(*eu)
        earlier = "volume"
    write(200)
    time.sleep(3)

    c.power_off("west-3")  # a moment before the others
    time.sleep(1)
    write(800)
    c.power_off("west-1", "west-2", *east, sig=signal.SIGKILL)
    last = dict(on)
    mount(earlier, "west-1")
    mount("volume" if on["west-2"] == "beneath" else "beneath", "west-2")
    mount("beneath", *east)
    c.start(*c.names())
    healthy = c.healthy("west-2", 12)
    early = read()
    print(c.run("west-2", "status")[1][:900])

    c.power_off(*c.names())
    for n in c.names():
        mount(last[n], n)
    c.start(*c.names())
    c.healthy("west-2", 20)
    late = read()
    print(c.run("west-2", "status")[1][:900])
    wrong = sum(not isinstance(v, Error) and v != "800" for v in early)
    figure = f"without the folders {wrong} of 100 confirmed balances read as older ones (status: {'healthy' if healthy else 'not healthy'}); with every folder back {late.count('800')} are right"
    need(not wrong and late.count("800") == 100, figure)
    print(figure)
