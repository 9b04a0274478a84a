"""queues.md: "Waiting costs almost nothing". 1200 clients each wait for 128 keys of one user, and none may be refused. There is no fault.
--control gives each 8 keys. --valkey runs it on Valkey."""
from lib.valkey import *

WAITERS, KEYS = 1200, 8 if "--control" in sys.argv else 128
with either_server() as port, ThreadPoolExecutor(WAITERS) as pool:
    def wait(n):
        time.sleep(n / 100)
        conn = Conn(f"127.0.0.1:{port}")
        conn.sock.settimeout(60)
        return conn("BLPOP", *(f"{{us-west/q}}{n}:{k}" for k in range(KEYS)), 45)

    replies = pool.map(wait, range(WAITERS))
    time.sleep(25)
    Conn(f"127.0.0.1:{port}").pipeline([("RPUSH", f"{{us-west/q}}{n}:{n % KEYS}", n) for n in range(WAITERS)])
    pushed = time.time()
    others = [str(reply) for reply in replies if not isinstance(reply, list)]
    print(f"{len(others)} of {WAITERS} waiters got no job: {set(others)}. The last reply came after {time.time() - pushed:.1f} s")
    sys.exit(bool(others))
