"""One node of west is down for a while. East's disks are replaced. The shard's other two members in west each have one flipped bit.

The node that is down has a whole, sound copy, so once it is back every confirmed balance must be served.
The only order is a true `vouch`. After a minute the region rebuilds that node's replica on its fourth node, by itself.
  --control  brings the node back after 25 s, before that
  --sound    leaves the flipped bits out"""
import glob
from lib.real import *

USERS, SHARD, FOLDER = 20_000, 1, "/store/08192"

with real(regions=("west", "east"), size=4, shards=2, top='kept_log = "16MiB"') as c:
    west, east, conn = c.regions["west"], c.regions["east"], c.conn("west-1")
    log = lambda n: [json.loads(l) for l in open(f"{c.dir}/{n}.log") if l.startswith("{")]
    said = lambda n, words: any(l.get("shard") == SHARD and words in l["msg"] + l.get("error", "") for l in log(n))
    size = lambda n: sum(map(os.path.getsize, glob.glob(c.data(n) + FOLDER + "/*"))) >> 10
    tags = [f"{{west/u{i}}}" for i in range(2 * USERS)]
    tags = [t for i in range(0, len(tags), 2000) for t, s in zip(tags[i:], conn.pipeline([("CLUSTER", "KEYSLOT", t) for t in tags[i:i + 2000]])) if s >= 8192]
    balances = {"balance" + t: os.urandom(8).hex() for t in tags}
    conn.load(("SET", *pair) for pair in balances.items())
    conn.load((("SET", "order" + tags[i % 200], os.urandom(25_000).hex()) for i in range(3600)), 40)  # until the log has moved on
    time.sleep(4)
    members = [n for n in west if f'"shard":{SHARD}' in c.conn(n)("HS.ADMIN", "DIGEST")]
    away, others, fourth = members[0], members[1:], next(n for n in west if n not in members)

    c.stop(away)
    gone, had = time.monotonic(), size(away)
    time.sleep(5)  # for the cell to note that east has all its entries, without which no learner is promoted
    c.power_off(*east, sig=signal.SIGKILL)
    for n in east:
        shutil.rmtree(c.data(n))
    c.stop(*others)  # which empties their caches
    for n in others:
        table = max(glob.glob(c.data(n) + FOLDER + "/*.sst"), key=os.path.getsize)
        if "--sound" not in sys.argv:
            with open(table, "r+b") as f:
                f.seek(at := os.path.getsize(table) // 4)
                byte = f.read(1)[0]
                f.seek(at)
                f.write(bytes([byte ^ 4]))
    c.start(*others, *east)

    if "--sound" not in sys.argv:
        need(c.wait(lambda: all(said(n, "data is damaged") for n in others), 15), "the trial is void: no damage was found")
    # Both regions have restarted, so the directory's shard waits for this order, and no move can be planned without it.
    need(c.wait(lambda: c.run(fourth, "vouch")[0] == 0, 15), "the trial is void: west could not be vouched for")
    if "--control" in sys.argv:
        time.sleep(max(0, 25 - (time.monotonic() - gone)))
    else:
        moved = lambda: any(l.get("shard") == SHARD and len(l.get("voters", ())) == 3 and fourth in l["voters"] for l in log(fourth))
        took = c.wait(moved, 110)  # adapted: a learner that has no sound data may rightly stay one
        need(took or "--sound" not in sys.argv and any(l.get("shard") == SHARD and l.get("learner") == fourth for l in log(others[0]) + log(others[1])), "the trial is void: no learner was added")
        print(f"{fourth} {'took' if took else 'did not take'} {away}'s place after {time.monotonic() - gone:.0f} s, with {size(fourth)} KiB of the shard; it was given a forfeit: {said(fourth, 'made from a damaged one')}")
        print("\n".join(line[:190] for line in c.run(others[0], "status")[1].splitlines() if "shard" in line))
    c.start(away)

    def served():
        c.run(others[0], "vouch")  # this shard still waits for it
        with contextlib.suppress(OSError):
            conn, keys = c.conn(others[0]), list(balances)
            if not isinstance(conn("GET", keys[0]), Error):
                return sum(r == balances[k] for i in range(0, len(keys), 1000) for k, r in zip(keys[i:], conn.pipeline([("GET", k) for k in keys[i:i + 1000]])))
        return 0

    c.wait(lambda: served() == len(balances), 15)
    time.sleep(2)
    print("nodes that have exited:", {n: log(n)[-1] for n in west + east if c.procs[n].poll() is not None})
    whole = [n for n in west + east if c.procs[n].poll() is None and not isinstance(d := c.conn(n)("HS.ADMIN", "DIGEST"), Error) and any(s["shard"] == SHARD and any(s["applied"]) for s in json.loads(d))]
    print(f"{away} had {had} KiB of the shard, and now has {size(away)}; it left its cell: {said(away, 'has left its cell')}; it was damaged: {said(away, 'damaged')}")
    print("nodes with a sound copy:", whole)
    count = served()
    print(f"{len(balances) - count} of {len(balances)} confirmed balances cannot be read")
    sys.exit(count != len(balances))
