"""upgrading.md: "The cluster keeps serving", through an upgrade from v0.8.0, back again, and onward. Some nodes crash in place of stopping.

Users pay each other by sends, under ONCE ids, and others are erased. A feed, a backup and a gateway of v0.8.0 run all the while.
The money must add up in the cluster, in an export of each stage, and after a whole restore. The feed must have every payment in order, and no erased value."""
from lib.backups import *
import random

USERS, GATEWAY, ERASER = [f"{{{region}/u{i}}}" for region in ("west", "east", "eu") for i in range(4)], "gate", "eraser"
isolate("-n")
with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as ending:
    url, new, old = folder_bucket(f"{folder}/backups"), build(folder), build(folder, "affb8150")

    def found(binary, name, port, url, gateways):
        c = Real(binary, f"{folder}/{name}", port=port, shards=3, top=f'[backup]\nto = "{url}"\nencrypt = false\nevery = "30s"')
        c.gateways = gateways
        ending.callback(c.close)
        c.init(), c.start(*c.names(), *gateways.get("west", ())), c.found()
        need(c.healthy("west-1", 60), "the cluster did not start")
        return c

    def insist(door, *words):
        """Repeats a request that is safe to repeat, while the cluster says that it may."""
        for _ in range(300):
            with contextlib.suppress(OSError):
                if not isinstance(reply := c.conn(door())(*words), Error) or not reply.startswith(("TRYAGAIN", "UNKNOWN", "LOADING")):
                    return reply
            time.sleep(0.1)
        return Error(f"no answer to {words}")

    def work(user, draw):
        door = lambda: draw.choice([GATEWAY, *c.names()])
        while not done.wait(0.1):
            n = counts[user] = counts[user] + 1
            if user == ERASER:
                replies = [insist(door, "SET", f"log:{{gone{n}}}", "secret"), insist(door, "HS.DO", f"{{gone{n}}}", "ONCE", n, "RUN", 2, "HS.ERASE", f"{{gone{n}}}")]
                done.wait(2)
            else:
                replies = [insist(door, "HS.DO", user, "ONCE", n, "RUN", 2, "DECR", f"cash:{user}", 2, "INCR", f"log:{user}", 3, "HS.SEND", "INCR", f"cash:{draw.choice(USERS)}")]
            faults.extend(r for r in replies if isinstance(r, Error))

    def roll(binary):
        for i in range(3):
            names = [region[i] for region in c.regions.values()]
            c.stop(names[i], sig=signal.SIGKILL), c.stop(*names[:i], *names[i + 1:]), c.start(*names, binary=binary)
            need(all(c.ready(n, 60) for n in names), "a node is not ready")
            time.sleep(2), moments.append(now())

    def check_export(*words):
        """Each payment is of 1, so the sum must be off by just the sends that the export says it lacks."""
        export = subprocess.run([new, "export", *words], capture_output=True, text=True, timeout=100)
        lack = int(m[1]) if (m := re.search(r"lacks (\d+) send", export.stderr)) else 0
        total = sum(int(key["value"]) for key in map(json.loads, export.stdout.splitlines()) if key["key"].startswith("cash:"))
        if not export.stdout or total != -lack or (export.returncode != 0) != (lack > 0):
            faults.append(f"the export {words} sums to {total}: {export.stderr}")
        return export.stdout

    def check_money(cluster, name):
        total = lambda: sum(int(ask(cluster, "west-1", "GET", f"cash:{user}") or 0) for user in USERS)
        if not cluster.wait(lambda: total() == 0, 30):
            faults.append(f"the money in the {name} cluster sums to {total()}")

    c = found(old, "first", 14200, url, {"west": [GATEWAY]})
    done, faults, moments, counts = threading.Event(), [], [], dict.fromkeys([*USERS, ERASER], 0)
    ending.callback(done.set)
    ask(c, GATEWAY, "HS.FEED", "CREATE", "all", "MATCH", "log:*", "STREAMS", 1), ask(c, GATEWAY, "XGROUP", "CREATE", "feed:{all:0}", "mail", 0)
    need(c.wait(lambda: tool(c, "backup", "verify", "--from", url).returncode == 0, 60), "the trial is void: no backup")
    threads = [threading.Thread(target=work, args=(user, random.Random(user))) for user in counts]
    for thread in threads:
        thread.start()
    roll(new), check_export("--addr", c.addr(GATEWAY)), roll(old), roll(new)
    need(c.wait(lambda: c.run("west-1", "finish-upgrade", binary=new)[0] == 0, 30), "the upgrade was not finished")
    time.sleep(5), c.stop(GATEWAY), c.start(GATEWAY), time.sleep(5), moments.append(now()), check_export("--addr", c.addr(GATEWAY))
    done.set()
    for thread in threads:
        thread.join()
    check_money(c, "upgraded"), time.sleep(5)
    logs = {}
    while reply := ask(c, GATEWAY, "XREADGROUP", "GROUP", "mail", "one", "COUNT", 500, "STREAMS", "feed:{all:0}", ">"):
        for _, fields in reply[0][1]:
            change = dict(zip(fields[::2], fields[1::2]))
            logs.setdefault(change["key"], []).append(change.get("value"))
    faults.extend(f"the feed has {logs.get(f'log:{user}')} of {user}" for user in USERS if logs.get(f"log:{user}") != [str(n + 1) for n in range(counts[user])])
    if "secret" in str(logs) + "".join(check_export("--from", url, "--at", moment) for moment in moments):
        faults.append("an erased value is in the feed or in an export")
    need(c.healthy(GATEWAY, binary=new), c.run(GATEWAY, "status", binary=new)[1])
    c.close()
    restored = found(new, "second", 14400, folder_bucket(f"{folder}/later"), {})
    need((restore := tool(restored, "restore", "--from", url, "--at", moments[1], "--addr", restored.addr("west-1"))).returncode == 0, said(restore))
    check_money(restored, "restored")
    print(f"{sum(counts.values()) - counts[ERASER]} payments, {counts[ERASER]} erasures and {len(moments) + 2} exports", *faults[:10], sep="\n")
    sys.exit(bool(faults))
