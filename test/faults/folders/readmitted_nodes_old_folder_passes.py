"""In west and in east, node 3 dies and is replaced. It later gets its replica back, on a new machine, while node 2 is paused.
After a power cut, node 1 starts without its folder, and node 3's first machine boots in place of the new one.
No folder is lost, and nobody gives an order. The shard must wait, but it serves the balances from before.
Node 2 stays paused until it is killed. If the move waits for it, node 4 still has the writes, and so starts without its folder too.

With --dropped nobody is paused. Instead node 3 has had two new disks before it dies, and node 4 gets one while node 3 is out.
With --three there is a third region, which is down during the last writes.
With --control nobody is paused, and node 4 keeps its disk."""
from lib.folders import *

CONTROL, DROPPED, THREE = (flag in sys.argv for flag in ("--control", "--dropped", "--three"))
one, two, three, four = ([f"west-{i}", f"east-{i}"] for i in (1, 2, 3, 4))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]


def await_health():
    need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")


def replace(at, old, new):
    need(c.wait(lambda: c.run(at, "nodes", "replace", old, new)[0] == 0, 60), f"the trial is void: {old} was not replaced")
    say(new, "has replaced", old)


def ends_soon(at, old, new):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return c.wait(lambda: c.run(at, "nodes", "replace", old, new, timeout=15)[0] == 0, 15)


def new_disks(names):
    c.kill(*names)
    c.disk.update({n: c.new_disk(n) for n in names})
    c.start(*names)
    await_health()


def balances():
    with contextlib.suppress(OSError):
        return [b for b in c.conn("west-2").pipeline([("GET", k) for k in keys]) if not isinstance(b, Error)]
    return []


with site(regions=("west", "east", "eu")[:2 + THREE], shards=1) as c:
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    c.regions["west"].append("west-4")
    c.regions["east"].append("east-4")
    c.init()
    c.start(*four)
    for _ in range(2 * DROPPED):
        new_disks(three)
    c.kill(*three)
    for nodes in zip(one, three, four):
        replace(*nodes)

    first = {n: (c.machine.pop(n), c.disk.pop(n)) for n in three}
    c.start(*three)
    await_health()
    if DROPPED and not CONTROL:
        new_disks(four)
    holders = list(one)
    for paused, at, old, new in zip(two, one, four, three):
        if DROPPED or CONTROL:
            replace(at, old, new)
            continue
        c.procs[paused].send_signal(signal.SIGSTOP)
        if not ends_soon(at, old, new):
            say("the move waits for", paused)
            holders.append(old)
    c.kill(*two, *c.regions.get("eu", ()))
    c.conn("west-1").load(("SET", k, "new") for k in keys)
    say(len(keys), "new balances are confirmed")
    time.sleep(3)

    c.kill(*c.names())
    last = dict(c.machine), dict(c.disk)
    for n in three:
        c.machine[n], c.disk[n] = first[n]
    c.disk.update({n: c.new_disk(n) for n in holders})
    c.reboot(*c.names())
    c.start(*c.names())
    c.wait(lambda: len(balances()) == len(keys), 15)
    say("without the last folders:", (without := balances()).count("old"), "old balances, and", len(keys) - len(without), "refusals")

    c.kill(*holders, *three)
    c.machine, c.disk = last
    c.reboot(*holders, *three)
    c.start(*holders, *three)
    time.sleep(3)
    c.healthy("west-1", 30)
    say("with them back:", (back := balances()).count("new"), "new balances, and", len(keys) - len(back), "refusals")
    need("old" not in without and back.count("new") == len(keys), "confirmed writes are gone, with no order\n" + c.status()[1])
