"""limits.md: if the limit on open files "is lowered, the process closes the clients that have been idle longest".

Under steady writes, each node has 1,200 idle clients when its limit is lowered to 1,024, as prlimit does. Then the limit
is put back, and so on for 45 s. No node may stop. The control has 300 idle clients, so that the files do not run out.
"""
from lib.real import *
import random, resource

IDLE, HARD = 300 if "--control" in sys.argv else 1200, resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (HARD, HARD))

with real(regions=("west", "east"), shards=2) as c:
    done = threading.Event()

    def load():
        while not done.is_set():
            try:
                conn = c.conn("east-1")
                while not done.is_set():
                    conn.pipeline([("SET", "k%d{east/u%d}" % (random.randrange(10**6), random.randrange(100)), os.urandom(1000).hex()) for _ in range(200)])
            except (OSError, ValueError):
                time.sleep(0.1)

    def set_limit(files):
        for n in c.regions["west"]:
            if c.procs[n].poll() is None:
                resource.prlimit(c.procs[n].pid, resource.RLIMIT_NOFILE, (files, HARD))

    for _ in range(2):
        threading.Thread(target=load, daemon=True).start()
    rounds, stopped, end = 0, [], time.monotonic() + 45
    while not stopped and time.monotonic() < end:
        idle = [socket.create_connection(("127.0.0.1", c.port(n))) for n in c.regions["west"] for _ in range(IDLE)]
        time.sleep(0.1)
        set_limit(1024)
        time.sleep(0.5 + random.random() / 4)
        set_limit(HARD)
        for s in idle:
            s.close()
        time.sleep(0.4)
        rounds, stopped = rounds + 1, [n for n in c.names() if c.procs[n].poll() is not None]
    done.set()
    reasons = {n: [json.loads(line).get("error") for line in open(f"{c.dir}/{n}.log") if '"ERROR"' in line] for n in stopped}
    figure = f"after {rounds} lowerings, these nodes had stopped: {reasons or 'none'}"
    need(not stopped, figure)
    print(figure)
