"""With no fault, one pipeline of an earlier go-redis 9, on its defaults, still runs several times. The node cuts a batch off after 3 s, so that
it is answered within the 5 s of go-redis 9.24. Earlier releases give it 3 s, call themselves go-redis too, and speak RESP3.
Run it from the project's root. It fetches that release through the Go proxy, and builds test/faults/clients/long_pipeline_runs_again.go with it.
--version=v9.x.y picks the release. --cluster uses the cluster client. --two-down kills two nodes of the region first, and sends only 15,000 commands.
--control uses go-redis 9.24."""
from lib.dev import *
import collections

version = next((a[10:] for a in sys.argv if a.startswith("--version=")), "v9.24.0" if "--control" in sys.argv else "v9.21.0")
users, each = (1, 15_000) if "--two-down" in sys.argv else (400_000, 1)
with tempfile.TemporaryDirectory() as module:
    source = open("test/faults/clients/long_pipeline_runs_again.go").read().replace("//go:build ignore\n", "")
    open(module + "/main.go", "w").write(source)
    subprocess.run(f"go mod init app && go get github.com/redis/go-redis/v9@{version} && go build -o app", shell=True, cwd=module, check=True, stderr=subprocess.DEVNULL)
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
