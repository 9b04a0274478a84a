"""A leader that reaches fewer regions hands over, and two regions carry on while the third is dark.

One region of three is dark. The path between the other two's leaders fails, and every other pair of nodes is in touch.
With --two the cluster has only those two regions. With --control the path fails between two followers. Needs root and nft."""
from lib.real import *

isolate("-n")
group = lambda n: 10 * ("west", "east", "eu").index(n[:-2]) + int(n[-1])


def start(c, *names):
    """Runs each node in a group by which nft knows its packets."""
    for n in names:
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml"], group=group(n),
                                      stderr=open(f"{c.dir}/{n}.log", "a"), stdout=subprocess.DEVNULL)


Real.start = start
with real(shards=1, regions=("west", "east") if "--two" in sys.argv else ("west", "east", "eu")) as c:
    c.stop(*c.regions.get("eu", ()), sig=signal.SIGKILL)
    time.sleep(5)
    need(c.writable("west-1")["west"] == 12, "west took no writes even before the cut")
    leads = lambda n: json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"][0]["leads"]
    a, b = (next(n for n in c.regions[r] if leads(n) != ("--control" in sys.argv)) for r in ("west", "east"))
    marks = "".join(f"meta skgid {group(n)} meta mark set {group(n)};" for n in (a, b))
    drops = "".join(f"meta mark {group(x)} th dport {c.port(y) + 1} drop; meta mark {group(x)} ct direction reply ct mark {group(y)} drop;" for x, y in ((a, b), (b, a)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet t { chain out { type filter hook output priority 0; %s ct direction original ct mark set meta mark; }\n"
                   "chain in { type filter hook input priority 0; %s }\n}" % (marks, drops))
    began = time.monotonic()
    time.sleep(3)
    while (taken := sum(c.writable("west-2").values())) < 12 * len(c.regions) and time.monotonic() - began < 30:
        time.sleep(0.5)
    print(c.run("west-2", "status")[1], c.conn("west-2")("SET", "k{west/u}", 1))
    print(f"{taken} of {12 * len(c.regions)} users could write, {time.monotonic() - began:.0f} s after the path between {a} and {b} failed")
    sys.exit(taken < 12 * len(c.regions))
