"""A path with a wrong MTU passes small packets and silently drops full ones.

By default that is so for one node, the leader of west's cell. With --link it is so between west and east, and with --region between
west and all others. Users write 2 kB each. With --control the same path drops every packet, which is the worse fault. Needs root and nft."""
from lib.real import *

isolate("-n")
subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)  # so that the filter sees packets as a wire would
REGIONS = ("west", "east", "eu")
group = lambda n: 10 * REGIONS.index(n[:-2]) + int(n[-1])


def start(c, *names):
    """Runs each node in a group by which nft knows its packets."""
    for n in names:
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"], group=group(n),
                                      stderr=open(f"{c.dir}/{n}.log", "a"), stdout=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "2"})


def nft(text):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=text)


def user(node, key, results, done):
    conn = c.conn(node)
    while not done.is_set():
        reply = conn("SET", key, os.urandom(1000).hex())
        results.append((time.monotonic(), reply))
        time.sleep(0.1)


nft("table inet t { chain out { type filter hook output priority 0; meta mark set meta skgid map { %s }; ct state new ct mark set meta mark; }\n"
    "chain in { type filter hook input priority 0; }\n}" % ", ".join(f"{g} : {g}" for r in range(3) for g in range(10 * r + 1, 10 * r + 4)))
Real.start = start
with real(shards=1, regions=REGIONS) as c:
    leader = next(n for n in c.regions["west"] if json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"][0]["leads"])
    here, there = [leader], [n for n in c.names() if n != leader]
    if "--link" in sys.argv or "--region" in sys.argv:
        here, there = c.regions["west"], c.regions["east"] + c.regions["eu"] * ("--region" in sys.argv)
    doors = [next(n for n in c.regions["west"] if n != leader), "east-1", "eu-1"]
    results, done = {(d, h): [] for d in doors for h in REGIONS}, threading.Event()
    for d, h in results:
        need(until_answered(lambda: c.conn(d)("HS.MOVE", f"k{{{h}/{d}}}", h, "PIN"), 10, "cannot pin") == "OK", "cannot pin")
    threads = [threading.Thread(target=user, args=(d, f"k{{{h}/{d}}}", r, done)) for (d, h), r in results.items()]
    for t in threads:
        t.start()
    time.sleep(2)
    size = "" if "--control" in sys.argv else "meta length > 1400"
    nft("".join(f"add rule inet t in {size} meta mark {group(x)} th dport {c.port(y) + 1} drop\nadd rule inet t in {size} meta mark {group(x)} ct direction reply ct mark {group(y)} drop\n"
                for a in here for b in there for x, y in ((a, b), (b, a))))
    began = time.monotonic()
    time.sleep(30)
    done.set()
    for t in threads:
        t.join()
    print(c.run("east-1", "status")[1], *(f"{n}: /readyz {c.http(n, '/readyz')[9:12]}" for n in c.regions["west"]))
    if "--logs" in sys.argv:
        print(*(open(f"{c.dir}/{n}.log").read()[-2500:] for n in c.regions["west"]), sep="\n")
    failed = total = 0
    for (d, h), r in results.items():
        late = [reply for at, reply in r if at > began + 10]
        print(f"through {d}, homed in {h}: {late.count('OK')} of {len(late)} confirmed", *{x[:90] for x in late} - {"OK"})
        if not ("--region" in sys.argv and d == doors[0]):  # a region that is cut off refuses its own clients
            failed, total = failed + len(late) - late.count("OK"), total + len(late)
    print(f"{failed} of {total} writes failed from 10 to 30 s after the fault")
    sys.exit(failed > 0)
