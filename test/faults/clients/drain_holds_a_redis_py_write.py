"""clients.md: a drain repeats nothing, and "Keep read timeouts at 2 s or more. Homestead answers within 1.8 s". But while any redis-py transaction is open on
a drained node, the next request of every other redis-py connection waits for over 2 s, and then runs, though its client has given up and sent it again.
Here one worker holds a WATCH for 3 s, as over a call to a payment service. Ten others, with socket_timeout=2, each debit a balance of their own once.
Needs redis-py. --control opens no transaction, and keeps the drain. --timeout=N sets another timeout."""
from lib.dev import *
import redis

TIMEOUT = next((float(a[10:]) for a in sys.argv if a.startswith("--timeout=")), 2)
with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    time.sleep(3)
    victim, other = c.nodes("us-west")[:2]
    port, keys = int(victim["addr"].split(":")[1]), [f"balance:{{us-west/u{i}}}" for i in range(10)]
    workers = [redis.Redis(host="127.0.0.1", port=port, socket_timeout=TIMEOUT) for _ in keys]
    for worker, key in zip(workers, keys):
        worker.set(key, 500)
    c.fault("spawn", "us-west")
    order = [c.binary, "nodes", "replace", victim["name"], c.nodes("us-west")[-1]["name"], "--addr", other["addr"]]
    until_answered(lambda: Error(r.stderr) if (r := subprocess.run(order, capture_output=True, text=True)).returncode else "", 60, "no replacement")
    time.sleep(3)
    checkout = redis.Redis(host="127.0.0.1", port=port).pipeline()
    if "--control" not in sys.argv:
        checkout.watch("cart:{us-west/slow}")
    outcomes = []
    threads = [threading.Thread(target=lambda w=w, k=k: outcomes.append(timed_ms(lambda: w.decrby(k, 500)))) for w, k in zip(workers, keys)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    checkout.reset()
    for thread in threads:
        thread.join()
    time.sleep(1)
    balances = [int(b) for b in Conn(other["addr"])("MGET", *keys)]
    print(f"{len(outcomes)} debits raised nothing, and took up to {max(ms for _, ms in outcomes):.0f} ms; {sum(b < 0 for b in balances)} of {len(keys)} users were debited twice")
    sys.exit(any(balances))
