"""With no fault, one pipeline of an earlier go-redis 9, on its defaults, still runs several times. The node cuts a batch off after 3 s, so that
it is answered within the 5 s of go-redis 9.24. Earlier releases give it 3 s, call themselves go-redis too, and speak RESP3.
Run it from the project's root. It builds long_pipeline_runs_again.go with the release that earlier_go_redis.mod names.
--cluster uses the cluster client. --two-down kills two nodes of the region first, and sends only 15,000 commands.
--control uses go-redis 9.24."""
from lib.dev import *
import collections

modfile = "-modfile=" + ("go.mod" if "--control" in sys.argv else "test/faults/clients/earlier_go_redis.mod")
users, each = (1, 15_000) if "--two-down" in sys.argv else (400_000, 1)
with tempfile.TemporaryDirectory() as module:
    need_library("an earlier go-redis", "go", "build", modfile, "-o", module + "/app", "test/faults/clients/long_pipeline_runs_again.go")
    version = subprocess.getoutput(f"go version -m {module}/app").split("go-redis/v9")[1].split()[0]
    with cluster("--port", "0", "--memory", "256MiB") as c:
        time.sleep(3)
        if "--two-down" in sys.argv:
            c.fault("kill", "us-west-2", "us-west-3")
            until_answered(lambda: c.conn("us-west")("SET", "balance:{us-west/u0}", 0), 20, "the region takes no writes")
        subprocess.run([module + "/app", "cluster" if "--cluster" in sys.argv else "standalone", c.nodes("us-west")[0]["addr"], "us-west/u",
                        str(users), str(each), str(users * each)], check=True)
        time.sleep(4)
        conn, times = c.conn("us-east"), collections.Counter()
        for first in range(0, min(users, 20_000), 2000):
            reads = [("HS.DO", f"{{us-west/u{u}}}", "READ", "bounded", "RUN", 2, "GET", f"balance:{{us-west/u{u}}}") for u in range(first, min(users, first + 2000))]
            times.update(int(r[1][0] or 0) for r in until_answered(lambda: conn.pipeline(reads), 30, "no reads"))
        print(f"go-redis {version}: each user was sent {each} credits of 1. The first users by balance:", dict(sorted(times.items())))
        sys.exit(max(times) > each)
