"""Workers loop on `BLPOP queue 2` through a gateway, long after its region's nodes have died. Nothing else fails, and each
queue gets a job every few seconds. A job that comes shortly before a timeout is popped, and its worker gets UNKNOWN.
--control gives BLPOP a timeout that never comes. --two kills only two of the region's three nodes, and uses the third."""
import collections, random
from lib.dev import *

TIMEOUT = 0 if "--control" in sys.argv else 2
with cluster("--shards", "2", "--memory", "128MiB") as c:
    own = next(g for g in json.load(open(c.file))["gateways"] if g["region"] == "us-west")
    gateway = subprocess.Popen([c.binary, "gateway", "--config", own["config"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        addr = c.nodes("us-west")[2]["addr"] if "--two" in sys.argv else own["addr"]
        until_answered(lambda: Conn(addr)("PING"), 20, "the trial is void: no gateway")
        keys = [f"jobs:{{us-east/u{i}}}" for i in range(20)]
        c.fault("kill", *(["us-west-1", "us-west-2"] if "--two" in sys.argv else ["us-west"]))
        time.sleep(5)
        Conn(addr).load([["SET", k.replace("jobs", "warm"), 1] for k in keys])  # so the gateway knows that its region is down
        sent, got, errors, done = [], [], collections.Counter(), threading.Event()

        def work(k):
            g = Conn(addr)
            g.sock.settimeout(None)
            while not done.is_set():
                reply = g("BLPOP", k, TIMEOUT)
                if isinstance(reply, Error):
                    errors[reply] += 1
                elif reply:
                    got.append(reply[1])

        def produce(k):
            east = c.conn("us-east")
            for n in range(5):
                time.sleep(random.uniform(4, 7))
                until_answered(lambda: east.do(k, ["RPUSH", k, f"{k}{n}"], options=("ONCE", n)), 20, "the trial is void: a push failed")
                sent.append(f"{k}{n}")

        for k in keys:
            threading.Thread(target=work, args=(k,), daemon=True).start()
        producers = [threading.Thread(target=produce, args=(k,)) for k in keys]
        [t.start() for t in producers]
        [t.join() for t in producers]
        time.sleep(9)
        left = sum(c.conn("us-east").pipeline([["LLEN", k] for k in keys]))
        lost = len(sent) - len(got) - left
        print(f"{len(sent)} jobs, {len(got)} received, {left} still queued, {lost} lost; errors: {dict(errors)}", flush=True)
        done.set()
        threading.excepthook = lambda _: None
    finally:
        gateway.kill()
    sys.exit(lost > 0)
