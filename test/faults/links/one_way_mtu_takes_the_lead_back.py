"""configuration.md: a path that drops full packets "counts as cut within a few seconds of the first that it loses".

Packets of over 1,400 bytes from the other regions to west's leader are dropped. Its own pass. It gives up the lead, and should not
take it back while the fault lasts, as each time its shard may stall. With --control all such packets are dropped, of any size. Needs root and nft."""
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


nft("table inet t { chain out { type filter hook output priority 0; meta mark set meta skgid map { %s }; ct state new ct mark set meta mark; }\n"
    "chain in { type filter hook input priority 0; }\n}" % ", ".join(f"{g} : {g}" for r in range(3) for g in range(10 * r + 1, 10 * r + 4)))
Real.start = start
with real(shards=1, regions=REGIONS) as c:
    leader = next(n for n in c.regions["west"] if json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"][0]["leads"])
    done, errors = threading.Event(), []

    def user(door, home):
        conn = c.conn(door)
        while not done.wait(0.1):
            if (reply := conn("SET", f"k{{{home}/{door}}}", os.urandom(1000).hex())) != "OK":
                errors.append((time.monotonic(), reply))

    threads = [threading.Thread(target=user, args=(d, h)) for d in (next(n for n in c.regions["west"] if n != leader), "east-1", "eu-1") for h in REGIONS]
    for t in threads:
        t.start()
    time.sleep(2)
    leads = lambda: open(f"{c.dir}/{leader}.log").read().count("leading the cell")
    size, before = "" if "--control" in sys.argv else "meta length > 1400", leads()
    nft("".join(f"add rule inet t in {size} meta mark {group(x)} th dport {c.port(leader) + 1} drop\n"
                f"add rule inet t in {size} meta mark {group(x)} ct direction reply ct mark {group(leader)} drop\n" for x in c.regions["east"] + c.regions["eu"]))
    began = time.monotonic()
    time.sleep(35)
    done.set()
    for t in threads:
        t.join()
    print(f"it took the lead back {leads() - before} times; errors after the first 5 s:", [(round(at - began), r[:40]) for at, r in errors if at > began + 5])
    sys.exit(leads() - before > 1)
