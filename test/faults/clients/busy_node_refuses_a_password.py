"""A node that has just started, and is short of processor time, answers a right password with TRYAGAIN while it hashes that for another connection.
iovalkey then fails every command in its queue. --control leaves the processor free."""
from lib.real import *
import concurrent.futures

with real(tls=True, regions=("west", "east")) as c:
    c.stop("west-2")
    c.start("west-2")
    need(c.ready("west-2"), "the trial is void: the node did not return")
    pid, core = c.procs["west-2"].pid, {min(os.sched_getaffinity(0))}
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), core)
    hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"], preexec_fn=lambda: os.sched_setaffinity(0, core))
            for _ in range(0 if "--control" in sys.argv else 24)]

    def sign_in(_):
        try:
            return str(c.conn("west-2")("PING"))
        except Exception as error:
            return repr(error)

    try:
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            replies = list(pool.map(sign_in, range(8)))
    finally:
        for hog in hogs:
            hog.kill()
    print(replies)
    sys.exit(any(reply != "PONG" for reply in replies))
