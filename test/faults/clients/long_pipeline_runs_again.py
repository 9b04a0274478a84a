"""With no fault at all, one go-redis pipeline on default settings runs several times over. limits.md says that a batch is "Slowed. Nothing
fails, however large the batch", but go-redis gives a whole pipeline 5 s, and then sends all of it again, up to three times.
Here it credits a million users with 1 each, which Valkey does in about a second. A machine with more than four cores may need more.
Needs only Go. --cluster uses the cluster client. --two-down kills two nodes of the region first, and sends only 15,000 commands, for one user.
--control sends the same in pipelines of 2,000."""
from lib.dev import *
import collections

control, two_down = "--control" in sys.argv, "--two-down" in sys.argv
users, each = (1, 15_000) if two_down else (1_000_000, 1)
with cluster("--port", "0", "--memory", "256MiB") as c:
    program = os.path.join(os.path.dirname(c.binary), "app")
    subprocess.run(["go", "build", "-o", program, os.path.abspath(__file__)[:-3] + ".go"], check=True)
    time.sleep(3)
    if two_down:
        c.fault("kill", "us-west-2", "us-west-3")
        until_answered(lambda: c.conn("us-west")("SET", "balance:{us-west/u0}", 0), 20, "the region takes no writes")
    subprocess.run([program, "cluster" if "--cluster" in sys.argv else "standalone", c.nodes("us-west")[0]["addr"], "us-west/u",
                    str(users), str(each), str(2000 if control else users * each)], check=True)
    time.sleep(8)
    conn, times = c.conn("us-east"), collections.Counter()
    for first in range(0, users, 2000):
        reads = [("HS.DO", f"{{us-west/u{u}}}", "READ", "bounded", "RUN", 2, "GET", f"balance:{{us-west/u{u}}}") for u in range(first, min(users, first + 2000))]
        times.update(int(r[1][0] or 0) for r in until_answered(lambda: conn.pipeline(reads), 30, "no reads"))
    print("users by balance:", dict(sorted(times.items())))
    extra = sum(max(0, balance - each) * n for balance, n in times.items())
    print(f"{users * each} credits of 1 were sent once each; {extra} more were paid")
    sys.exit(extra > 0)
