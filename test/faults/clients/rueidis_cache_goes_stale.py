"""clients.md says that rueidis's DoCache fails. It succeeds, and keeps the value for its whole time to live, as no invalidation ever comes.
With default settings and no fault, a client reads an old balance 10 s after its own confirmed write. The same program is right on Valkey.
Needs only Go. --control sets DisableCache."""
from lib.dev import *

with cluster("--port", "0", "--memory", "128MiB") as c:
    program = os.path.join(os.path.dirname(c.binary), "app")
    subprocess.run(["go", "build", "-o", program, os.path.abspath(__file__)[:-3] + ".go"], check=True)
    modes = ["uncached"] if "--control" in sys.argv else ["cluster", "standalone"]
    codes = [subprocess.run([program, c.nodes("us-west")[0]["addr"], mode]).returncode for mode in modes]
    need(set(codes) <= {0, 1}, "the trial is void")
    print(f"{sum(codes)} of {len(modes)} clients read the old balance 10 s after their own confirmed write")
    sys.exit(any(codes))
