"""clients.md: go-redis is refused what it would otherwise send twice. But while a node's buffers are full, its connection waits in the line for the
budget with no regard to that cutoff. Here three exports read their replies slowly but steadily, and go-redis, on its defaults, sends one long pipeline
of credits. It times out, and sends the credits that have run again. No fault is needed. Needs only Go. --control leaves the exports out."""
from lib.real import *
import collections

users = int(os.environ.get("USERS", 500_000))
with real() as c:
    program = os.path.join(c.dir, "app")
    subprocess.run(["go", "build", "-o", program, os.path.dirname(os.path.abspath(__file__)) + "/long_pipeline_runs_again.go"], check=True)
    conn, done = c.conn("west-1"), threading.Event()
    until_answered(lambda: conn("SET", "doc:{west/d}", "x" * 20_000), 20, "no write")

    def export():
        sock = c.conn("west-1").sock
        sock.settimeout(None)
        sock.sendall(b"GET doc:{west/d}\r\n" * 5000)
        while not done.wait(0.1):
            sock.recv(100_000)  # 1 MB/s

    for _ in range(0 if "--control" in sys.argv else 3):
        threading.Thread(target=export, daemon=True).start()
    buffered = lambda: int(re.search(r"client_buffered_bytes:(\d+)", conn("INFO", "clients"))[1])
    need("--control" in sys.argv or c.wait(lambda: buffered() > 120 << 20, 20), "the trial is void: the buffers did not fill")
    time.sleep(1)
    subprocess.run([program, "standalone", c.addr("west-1"), "west/u", str(users), "1", str(users)], check=True)
    done.set()
    time.sleep(4)
    conn, times = c.conn("west-2"), collections.Counter()
    for first in range(0, 20_000, 2000):
        times.update(int(r or 0) for r in until_answered(lambda: conn.pipeline([("GET", f"balance:{{west/u{u}}}") for u in range(first, first + 2000)]), 30, "no reads"))
    print("the first 20,000 users, by balance:", dict(sorted(times.items())))
    sys.exit(max(times) > 1)
