"""west-3 is down, and west-2 gets a new disk. While west's recovery fetches data, east is lost, and west-3 returns. That is one region and
one disk, which must need nobody: west-1 has never stopped.  --control: the recovery ends first."""
from lib.real import *

with real(shards=1) as c:
    east = c.regions["east"]
    said = lambda text: sum(open(f"{c.dir}/{n}.log").read().count(text) for n in ("west-1", "west-2"))
    c.power_off("west-2", "west-3")
    shutil.rmtree(c.data("west-2"))
    need(c.wait(lambda: c.conn("east-1").pipeline([("SET", "probe:{east/u0}", 1)]) == ["OK"], 20), "east takes no write")
    keys = [f"order:{{east/u{i}}}" for i in range(1500)]
    for at in range(0, len(keys), 50):
        c.conn("east-1").load(("SET", k, os.urandom(50_000).hex()) for k in keys[at:at + 50])

    recovered, logged = said("the cell has recovered"), lambda: sum(e.stat().st_size for e in os.scandir(c.data("west-1") + "/log"))
    before, began = logged(), time.monotonic()
    c.start("west-2")
    while logged() <= before + (1 << 20):
        need(time.monotonic() - began < 60, "west fetches nothing")
        time.sleep(0.005)
    if "--control" in sys.argv:
        need(c.wait(lambda: said("the cell has recovered") > recovered, 60), "west did not recover")
    for n in c.regions["eu"]:
        c.procs[n].send_signal(signal.SIGSTOP)
    c.power_off(*east, sig=signal.SIGKILL)
    need(said("the cell has recovered") == recovered or "--control" in sys.argv, "the recovery ended too soon")
    for n in east:
        shutil.rmtree(c.data(n))
    c.start("west-3", *east)
    time.sleep(2)
    for n in c.regions["eu"]:
        c.procs[n].send_signal(signal.SIGCONT)
    need(c.healthy("west-1", 90), c.run("west-1", "status")[1][:900])
    need(c.conn("west-1").pipeline([("STRLEN", k) for k in keys]) == [100_000] * len(keys), "writes were lost")
    print("the cluster went on by itself, with every write")
