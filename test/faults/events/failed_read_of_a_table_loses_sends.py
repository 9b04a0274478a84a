"""Sends wait while their receiver's home is down. The lead of their shard is handed over, and for two seconds the new leader's reads
of its tables fail with ENOMEM. No byte on any disk is wrong, and no data is lost. Every confirmed send must still run exactly once.

  --errno=NAME  another error, such as ETIMEDOUT or ESTALE, which a network volume gives. EIO passes, as it counts as damage.
  --control     no read fails"""
import binascii, glob, itertools
from lib.real import *

errno = next((a[8:] for a in sys.argv if a.startswith("--errno=")), "ENOMEM")
# A scan ends with the slot in which a read fails. All fail here, so the buyer is in the first.
tag = next(t for i in itertools.count() if binascii.crc_hqx((t := f"a/buyer{i}").encode(), 0) % 16384 == 0)
BUYER, SELLER = "balance{%s}" % tag, "sales{d/seller}"

with real(regions=("a", "b", "c", "d"), shards=1) as c:
    def pay(numbers):  # each is a debit and a send, in one transaction
        c.conn("a-1").load(("HS.DO", BUYER, "ONCE", f"order-{i}", "RUN", 2, "DECR", BUYER, 5, "HS.SEND", "HSET", SELLER, i, notes[i]) for i in numbers)

    notes = [noise(200) for _ in range(300)]
    until_answered(lambda: c.conn("d-1")("HS.MOVE", SELLER, "d", "PIN"), 10, "the seller has no home")
    away, up = c.regions["c"] + c.regions["d"], c.regions["a"] + c.regions["b"]
    c.stop(*away, sig=signal.SIGKILL)
    time.sleep(3)
    pay(range(250))
    tables = lambda n: glob.glob(c.data(n) + "/store/00000/0*.sst")
    sizes = lambda: [sum(map(os.path.getsize, tables(n))) for n in up]
    need(c.wait(lambda: min(sizes()) > 50_000, 70), "the trial is void: no checkpoint")  # an idle replica saves within 45 s
    pay(range(250, 300))

    # The relay on duty is the leader's in region a or b.
    leaders = [c.node_at(c.conn(r + "-1").layout()[0][2][1]) for r in "ab"]
    tracers = [subprocess.Popen(["strace", "-fqq", "-o", f"{c.dir}/{n}.trace", "-p", str(c.procs[n].pid), "-e", "trace=pread64", "-e", f"inject=pread64:error={errno}",
                                 *(w for t in tables(n) for w in ("-P", t))]) for n in up if n not in leaders and "--control" not in sys.argv]
    time.sleep(0.5)
    for leader in leaders:
        c.procs[leader].terminate()
    time.sleep(2)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    print("reads that failed:", sum(open(f).read().count("INJECTED") for f in glob.glob(c.dir + "/*.trace")))
    for leader in leaders:
        c.procs[leader].wait(40)
    print("nodes that exited by themselves:", exited := [n for n in up if n not in leaders and c.procs[n].poll() is not None])
    c.start(*leaders, *exited, *away)
    need(c.healthy("a-1", 60), c.run("a-1", "status")[1])

    ask = lambda *command: until_answered(lambda: c.conn("d-1")(*command), 10, "no answer")
    c.wait(lambda: ask("HLEN", SELLER) == 300, 20)
    missing = sorted(set(range(300)) - set(map(int, ask("HKEYS", SELLER))))
    print(f"the buyer paid {-int(ask('GET', BUYER))}, the seller got {ask('HLEN', SELLER)}; failed sends listed: {ask('XLEN', 'homestead:send-errors')};",
          "status exits with", c.run("a-1", "status")[0])
    need(not missing, f"{len(missing)} confirmed sends never ran: {missing[:1]} to {missing[-1:]}")
