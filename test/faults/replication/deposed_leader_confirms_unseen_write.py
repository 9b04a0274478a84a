"""A connection reads its own confirmed write, and so does every other connection of its region.

A client in west writes a key whose home is east, where two disks are slow to sync. The entry is shipped early, so west has it before
its home does. west's leader is then paused for a second. Its successor proves itself fresh without the entry, and then stops hearing
the other regions. The old leader wakes, learns from a beacon that the entry is final, and confirms the write.

With --control the old leader is not paused, and the other faults stay. Needs root, nft and setpriv."""
from lib.real import *

isolate("-n")
SYNC, TRIES, ABROAD = "700ms", 8, 9
nft = lambda text: subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
nft("""table inet t { set ports { type inet_service; }; set groups { type mark; }
  chain out { type filter hook output priority 0; %s ct state new ct mark set meta mark; }
  chain in { type filter hook input priority 0; meta mark %d th dport @ports drop; meta mark %d ct direction reply ct mark @groups drop; }
}""" % ("".join(f"meta skgid {g} meta mark set {g};" for g in (1, 2, 3, ABROAD)), ABROAD, ABROAD))


def start(c, *names, flags=()):
    """Runs each node in a group by which nft knows its packets."""
    for n in names:
        c.procs[n] = subprocess.Popen([c.binary, "node", "--config", f"{c.dir}/homestead-config/{n}/homestead.toml", *flags], group=int(n[-1]) if "west" in n else ABROAD,
                                      stderr=open(f"{c.dir}/{n}.log", "a"), stdout=subprocess.DEVNULL)


Real.start = start
with real(shards=1) as c:
    leads = lambda n: json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"][0]["leads"]
    c.wait(lambda: leads("east-1"), 15)
    for n in "east-2", "east-3":
        c.stop(n)
        c.start(n, flags=["--emulate-sync", SYNC])  # as sync_ms does in a dev cluster
        c.ready(n)
    confirmed = own = pool = 0
    for attempt in range(TRIES):
        need(c.healthy("west-1", 60), "the cluster is not healthy")
        key, writers = f"k{{east/u{attempt}}}", {n: c.conn(n) for n in c.regions["west"]}
        until_answered(lambda: writers["west-1"]("SET", key, "old"), 20, "the first write failed")
        time.sleep(3)  # the slow disks are idle again
        old = next(filter(leads, writers))
        writer, others = writers.pop(old), list(writers)
        reader = writers[others[0]]
        began = time.monotonic()
        at = lambda seconds: time.sleep(max(0, began + seconds - time.monotonic()))
        writer.sock.sendall(b"SET %s new\r\n" % key.encode())
        at(0.05)
        if "--control" not in sys.argv:
            c.procs[old].send_signal(signal.SIGSTOP)
        at(0.35)
        reader("GET", key)  # answered once the successor is fresh
        nft("".join("add element inet t ports { %d }; add element inet t groups { %s };" % (c.port(n) + 1, n[-1]) for n in others))
        cut = time.monotonic() - began
        at(1.1)
        c.procs[old].send_signal(signal.SIGCONT)
        reply, took = writer._reply(), time.monotonic() - began
        on_same, on_other = writer("GET", key), reader("GET", key)
        nft("flush set inet t ports; flush set inet t groups")
        print(f"cut at {cut:.2f} s; SET new -> {reply} at {took:.2f} s; then GET on the same connection -> {on_same}, on another -> {on_other}", flush=True)
        confirmed, pool, own = confirmed + (reply == "OK"), pool + ((reply, on_other) == ("OK", "old")), own + ((reply, on_same) == ("OK", "old"))
        time.sleep(1)
print(f"of {confirmed} confirmed writes, {own} were missed by their own connection, and {pool} by another of the same region")
sys.exit(own + pool > 0)
