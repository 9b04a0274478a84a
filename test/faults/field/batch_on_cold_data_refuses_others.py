"""limits.md: a big pipeline "may fill only the part that 40 ms of queueing allow. The rest is kept for other users."

A clean-up job deletes old feeds that are no longer in memory, in batches of 4,000. Other users read carts that are not in memory either.
The job is only slowed, and they are refused. With --control the job sends 100 at a time. With --packed the feeds are a little shorter,
so that each is one record, and deleting it leaves no range deletion.
"""
import collections, random
from lib.dev import *

KEYS, BATCH = 300_000, 100 if "--control" in sys.argv else 4000
FEED_BYTES = 490 if "--packed" in sys.argv else 520
cart = lambda i: "%07d" % i * 30

with tempfile.NamedTemporaryFile("w", suffix=".json") as two:
    workload = json.load(open("workloads/burst.json"))
    json.dump({**workload, "regions": REGIONS[:2], "rtt_ms": [[0, 20], [20, 0]], "region_share": [0.5, 0.5]}, two)
    two.flush()
    with cluster("--port", "0", "--workload", two.name, "--memory", "128MiB", "--shards", "1") as c:
        job = c.conn("us-west")
        job.sock.settimeout(30)
        job.load((("RPUSH", "feed:{us-west/u%d}" % i, os.urandom(FEED_BYTES // 2).hex()) for i in range(KEYS)), 4000)
        job.load((("SET", "cart:{us-west/u%d}" % i, cart(i)) for i in range(KEYS)), 4000)
        done, waits, errors = threading.Event(), [], collections.Counter()

        def user(n):
            conn = c.conn("us-west", n % 3)
            while not done.wait(0.05):
                i = random.randrange(KEYS)
                reply, ms = timed_ms(lambda: conn("GET", "cart:{us-west/u%d}" % i))
                waits.append(ms)
                if reply != cart(i):
                    errors[reply] += 1

        users = [threading.Thread(target=user, args=(n,)) for n in range(24)]
        for thread in users:
            thread.start()
        time.sleep(2)
        before, began, refused = errors.total(), time.monotonic(), 0
        waits.clear()
        for first in range(0, KEYS, BATCH):
            refused += sum(isinstance(r, Error) for r in job.pipeline([("DEL", "feed:{us-west/u%d}" % i) for i in range(first, first + BATCH)]))
            if time.monotonic() - began > 20:
                break
        done.set()
        for thread in users:
            thread.join()
        waits.sort()
        print(*errors, sep="\n")
        print(f"the job deleted {first + BATCH} with {refused} refusals; other users had {errors.total() - before} of {len(waits)} reads refused "
              f"({before} before it began), with a median of {waits[len(waits) // 2]:.1f} ms and a p99 of {waits[len(waits) * 99 // 100]:.0f}")
        sys.exit(errors.total() > 0)
