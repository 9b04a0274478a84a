"""west-3 is down. west-1 restarts without its volume, recovers beneath the mount point, and balances are confirmed. After a power cut west-1 has its volume
and west-3 is back, but west-2 and east lack theirs. No folder is lost or old, so the shard must wait for the missing ones, and not serve older balances.

  (default)  a cluster of two regions
  --dir      three regions. west-1 runs with a changed `dir` instead, and its machine is not rebooted. eu, which knows of that, is down while the balances are written.
  --control  west-3 goes down only after west-1 has caught up; with --dir, west-1's machine is rebooted"""
from lib.real import *

DIR, CONTROL = "--dir" in sys.argv, "--control" in sys.argv
with real(regions=("west", "east", "eu") if DIR else ("west", "east"), shards=1) as c:
    keys, on = [f"balance:{{west/u{i}}}" for i in range(100)], {n: "volume" for n in c.names()}
    east, eu = c.regions["east"], c.regions.get("eu", [])
    config = f"{c.dir}/homestead-config/west-1/homestead.toml"
    text = open(config).read()

    def mount(folder, *nodes):
        for n in nodes:
            if DIR and n == "west-1":
                need(c.data(n) in text, text)
                open(config, "w").write(text if folder == "volume" else text.replace(c.data(n), c.data(n) + "-other"))
                continue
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
    late_death = CONTROL and not DIR
    c.power_off(*([] if late_death else ["west-3"]))
    (c.stop if DIR and not CONTROL else c.power_off)("west-1")
    mount("beneath", "west-1")
    c.start("west-1")
    need(c.ready("west-1") and c.ready("west-2"), "west-1 did not catch up")
    time.sleep(6)
    c.power_off(*eu, *(["west-3"] if late_death else []))
    write(800)

    c.power_off("west-2", *east, *([] if DIR else ["west-1"]), sig=signal.SIGKILL)
    if DIR:
        c.stop("west-1", sig=signal.SIGKILL)
    mount("volume", "west-1")
    mount("beneath", "west-2", *east)
    c.start(*c.names())
    healthy = c.healthy("west-2", 12)
    early = read()
    print(c.run("west-2", "status")[1][:900])

    c.power_off(*c.names())
    mount("beneath", "west-1")
    mount("volume", "west-2", *east)
    c.start(*c.names())
    c.healthy("west-2", 20)
    late = read()
    print(c.run("west-2", "status")[1][:900])
    wrong = sum(not isinstance(v, Error) and v != "800" for v in early)
    figure = f"without the folders {wrong} of 100 confirmed balances read as older ones (status: {'healthy' if healthy else 'not healthy'}); with every folder back {late.count('800')} are right"
    need(not wrong and late.count("800") == 100, figure)
    print(figure)
