"""After an order has put one shard back on disk snapshots, a feed silently drops all of that shard's later changes.

Six nodes a region and six shards, so the user's shard and the stream's are on different nodes. The user's nodes get disk snapshots.
The cluster then has a few power cuts, and the user writes again. Those nodes lose their disks, come back on the snapshots,
and the operator follows status. The reader gets its GAP and goes on. Later writes of that shard must reach it.
With --twice the stream's nodes then go back too, to snapshots from before the first order. --control leaves out the power cuts."""
from lib.folders import *

STREAM, TWICE = "feed:{orders:0}", "--twice" in sys.argv
with site(regions=("west", "east", "eu")[:3 if "--three" in sys.argv else 2], size=6, shards=6) as c:
    door = c.names()[0]
    ask = lambda *words: until_answered(lambda: c.conn(door)(*words), 40, f"{words[0]} was refused")
    cells = lambda n: {x["shard"]: x for x in json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"] or ()}
    shard = lambda key: ask("CLUSTER", "KEYSLOT", key) * 6 // 16384
    held = {n: set(cells(n)) for n in c.names()}
    theirs = shard(STREAM)
    mine = min(range(6), key=lambda s: sum({s, theirs} <= h for h in held.values()))
    key = next(k for i in range(99) if shard(k := "order:{west/u%d}" % i) == mine)
    users, streams = ([n for n in c.names() if s in held[n]] for s in (mine, theirs))
    say("the user's shard is on", users, "and the stream's on", streams)
    epoch = lambda: divmod(cells(users[0])[mine]["lanes"][0]["epoch"], 1 << 36)

    def read():
        """What the group gets, until nothing more comes. After a GAP it does as the manual says."""
        got = []
        while reply := c.conn(door)("XREADGROUP", "GROUP", "mail", "w", "BLOCK", 3000, "NOACK", "STREAMS", STREAM, ">"):
            if isinstance(reply, Error) and reply.startswith("GAP"):
                got.append("GAP"), ask("XGROUP", "SETID", STREAM, "mail", 0)
            elif not isinstance(reply, Error):
                got += [dict(zip(f[::2], f[1::2])).get("value") for _, f in reply[0][1]]
        return got

    def snapshot(nodes):
        disks = {}
        for n in nodes:
            c.procs[n].send_signal(signal.SIGSTOP)
            time.sleep(.05)
            disks[n] = c.new_disk(n, copy_of=c.disk[n])
            c.procs[n].send_signal(signal.SIGCONT)
            need(c.healthy(door, 60), "the trial is void: not healthy")
        return disks

    def go_back(disks):
        c.kill(*disks), c.reboot(*disks), c.disk.update(disks), c.start(*disks)
        def healthy():
            failed, text = c.status(door)
            for words in c.advised(text) if "last served from" in text else ():
                say(*words[:2], "->", c.order(words)[:100])
            return not failed
        need(c.wait(healthy, 90), "the trial is void: not healthy after the orders: " + c.status(door)[1])
        time.sleep(5)
        say("the key is", ask("GET", key), "and the reader gets", read(), "epoch", epoch())

    def write_five(name):
        later, got = [f"{name}-{i}" for i in range(5)], []
        for value in later:
            ask("SET", key, value)
        c.wait(lambda: got.extend(read()) or later[-1] in got, 40)
        say("five confirmed writes later, the key is", ask("GET", key), "and the reader gets", got, "; status exits with", c.status(door)[0])
        return "GAP" in got or [v for v in got if v in later] == later

    ask("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 1), ask("XGROUP", "CREATE", STREAM, "mail", 0)
    ask("SET", key, "first"), say("read", read(), "epoch", epoch())
    first = snapshot(users)
    goal = 0 if "--control" in sys.argv else epoch()[1] // 32768 + 3 + TWICE  # the order's recovery makes one or two leaps
    while epoch()[1] // 32768 < goal:
        say("power cut")
        c.kill(*c.names()), c.reboot(*c.names()), c.start(*c.names())
        need(c.healthy(door, 90), "the trial is void: not healthy after a power cut")
    ask("SET", key, "second"), say("read", read(), "epoch", epoch())
    for disks in [first, snapshot(streams)] if TWICE else [first]:
        go_back(disks)
        need(write_five(os.urandom(2).hex()), "confirmed writes are not in the feed, and there is no GAP")
