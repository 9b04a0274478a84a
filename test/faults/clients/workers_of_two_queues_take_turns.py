"""Thirteen workers wait with BLPOP urgent normal, and one transaction brings twelve urgent jobs and a normal one. They must get them
side by side, and not one for each write's round trip. There is no fault. --control leaves the normal job out. --valkey runs it on Valkey."""
from lib.valkey import *

URGENT, NORMAL = "urgent:{us-west/q}", "normal:{us-west/q}"
jobs = [("RPUSH", URGENT, n) for n in range(12)] + [("RPUSH", NORMAL, 0)] * ("--control" not in sys.argv)
with either_server() as port, ThreadPoolExecutor(len(jobs)) as pool:
    producer = Conn(f"127.0.0.1:{port}")
    producer("SET", "first:{us-west/q}", 1)
    replies = pool.map(lambda _: Conn(f"127.0.0.1:{port}")("BLPOP", URGENT, NORMAL, 4), jobs)
    time.sleep(1.5)
    began = time.time()
    producer.pipeline([("MULTI",), *jobs, ("EXEC",)])
    pushed = time.time()
    need(all(isinstance(reply, list) for reply in replies), "a worker got no job")
    took = time.time() - pushed
    print(f"the push took {pushed - began:.2f} s, and the last job came {took:.2f} s later")
    sys.exit(took > max(0.1, 6 * (pushed - began)))
