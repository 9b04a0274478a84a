"""West and east stop together, and serve from copies of their folders on other machines, where writes are confirmed. They return to their
first machines, which have not rebooted, while the other regions are frozen. No read may be old, and no write may be confirmed. All must be
served once those thaw, and the copies are back.  --control: the copies come along."""
from lib.real import *


def start_on(c, machines, names):
    os.environ["XDG_CACHE_HOME"] = f"{cache.name}/{machines}"
    c.start(*names)


regions = ("west", "east", "eu", "asia")[:globals().get("REGION_COUNT", 4)]
cache = tempfile.TemporaryDirectory()
os.environ["XDG_CACHE_HOME"] = f"{cache.name}/first"
with cache, real(regions=regions, shards=2) as c:
    moved = c.regions["west"] + c.regions["east"]
    rest = [n for n in c.names() if n not in moved]
    keys = [f"balance:{{{r}/u{i}}}" for r in ("west", "east") for i in range(20)]
    ask = lambda *words: c.conn("west-1").pipeline([(words[0], k, *words[1:]) for k in keys])
    c.stop(*moved)
    start_on(c, "first", moved)
    time.sleep(3)
    need(c.healthy("west-1"), "the regions did not restart")
    c.conn("west-1").load(("SET", k, 100) for k in keys)

    c.stop(*moved)
    memory = {path: open(path, "rb").read() for n in moved for path in c.marks[n]}
    for n in moved:
        os.rename(c.data(n), c.data(n) + ".first")
        shutil.copytree(c.data(n) + ".first", c.data(n))
    for path in memory:
        os.remove(path)
    start_on(c, "other", moved)
    time.sleep(3)
    need(c.confirm_move("west-1"), "the regions did not recover on their copies")
    c.conn("west-1").load(("SET", k, 800) for k in keys)

    c.stop(*moved)
    returns = "--control" not in sys.argv
    for n in moved if returns else ():
        os.rename(c.data(n), c.data(n) + ".copy"), os.rename(c.data(n) + ".first", c.data(n))
    for path, marks in memory.items() if returns else ():
        open(path, "wb").write(marks)
    for n in rest:
        c.procs[n].send_signal(signal.SIGSTOP)
    start_on(c, "first" if returns else "other", moved)
    time.sleep(6)
    old, taken, status = ask("GET").count("100"), ask("INCRBY", 1).count(101), c.run("west-1", "status")[1]
    for n in rest:
        c.procs[n].send_signal(signal.SIGCONT)
    need(not old and not taken, f"{old} of {len(keys)} balances were old, and {taken} writes were confirmed on top of old ones")

    time.sleep(3)
    if returns:
        c.power_off(*moved)
        for n in moved:
            shutil.rmtree(c.data(n)), os.rename(c.data(n) + ".copy", c.data(n))
        start_on(c, "other", moved)
    time.sleep(3)
    need(c.healthy("west-1"), "the cluster is not healthy in the end\n" + c.run("west-1", "status")[1])
    need(all(b in ("800", "801") for b in ask("GET")), "confirmed balances were lost")
    print("nothing old was served, and status said:", next((line for line in status.splitlines() if "waiting for" in line), "nothing"))
