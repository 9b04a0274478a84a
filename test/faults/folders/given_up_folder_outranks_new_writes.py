"""A shard's nodes start without their folders, and get `start-empty`. Node 3 of each region is then replaced, and new writes are confirmed.
Later those two standby nodes restart on their old folders. Nothing else fails. The old data should be set aside. Instead the
running replicas set their own data aside, and copy the history that was given up. The shard stops.

With --one only west's node gets its folder back. With --power no node is replaced, and the folders return at a power cut.
The only order that status then offers brings back the old balances.
With --copies the nodes start on old copies instead of empty folders, and get `declare-lost`. With --control the nodes keep their new folders."""
from lib.folders import *

ONE, POWER, COPIES, CONTROL = (flag in sys.argv for flag in ("--one", "--power", "--copies", "--control"))
keys = [f"balance{{{region}/u{i}}}" for region in ("west", "east") for i in range(10)]


def await_health():
    need(c.healthy("west-1", 60), "the trial is void: the cluster is not healthy")


def reboot(names, disks=None):
    c.kill(*names)
    c.reboot(*names)
    c.disk.update(disks or {})
    c.start(*names)


with site(regions=("west", "east"), shards=1) as c:
    members = c.names()
    for region, names in c.regions.items():
        names.append(f"{region}-4")
    c.init()
    c.start("west-4", "east-4")
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    c.kill(*c.names())
    stand_ins = {n: c.new_disk(n, c.disk[n] if COPIES else None) for n in members}
    for _ in range(4 if COPIES else 1):  # recoveries that the stand-ins know nothing of
        reboot(c.names())
        await_health()

    old = dict(c.disk)
    reboot(c.names(), stand_ins)
    ordered = c.confirm_move("west-1") if COPIES else c.wait(lambda: "start-empty" in c.status()[1] and c.run("west-1", "start-empty")[0] == 0, 30)
    need(ordered, "the trial is void: no order was taken")
    await_health()
    for region in () if POWER else c.regions:
        need(c.run(f"{region}-1", "nodes", "replace", f"{region}-3", f"{region}-4")[0] == 0, "the trial is void: no node was replaced")
    c.conn("west-1").load(("SET", k, "new") for k in keys)
    time.sleep(2)

    back = ["west-3"] if ONE else ["west-3", "east-3"]
    reboot(c.names() if POWER else back, {n: old[n] for n in back if not CONTROL})
    time.sleep(5)
    c.healthy("west-1", 20)
    print(status := c.status()[1])
    if orders := c.advised(status):
        for words in orders:
            say(*words[:2], "->", c.order(words))
        c.healthy("west-1", 20)
    read = c.conn("west-1").pipeline([("GET", k) for k in keys])
    say(read.count("new"), "new balances,", read.count("old"), "old ones, and", sum(isinstance(r, Error) for r in read), "refusals")
    need(read.count("new") == len(keys), "a folder that was given up has displaced confirmed writes")
