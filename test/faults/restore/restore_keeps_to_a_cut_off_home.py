"""backups.md: chosen users are restored "into the running cluster". promises.md: a cut-off region's users are taken over within seconds.

Ann of us-west is backed up, and her cart is deleted. us-west is then cut off from the other regions, and us-east takes her writes.
The operator, who can reach every region, restores her through us-east. With --control, us-west is killed instead."""
from lib.backups import *

KEY = "cart:{us-west/ann}"
with cluster("--shards", "1", "--memory", "128MiB") as c:
    url, east = folder_bucket(f"{c.dir}/backup"), c.nodes("us-east")[0]["addr"]
    c.conn("us-west").load([("SET", KEY, "kettle")])
    need(tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", east).returncode == 0, "the trial is void: no backup")
    c.fault("kill" if control else "cut", "us-west"), time.sleep(5)
    c.conn("us-east").load([("DEL", KEY)])
    done, ms = timed_ms(lambda: tool(c, "restore", "--from", url, "--addr", east, "--partition", KEY, "--at", "latest", "--replace", timeout=200))
    print(f"after {ms / 1000:.0f} s,", said(done))
    sys.exit(until_answered(lambda: c.conn("us-east")("GET", KEY), 10, "the trial is void") != "kettle")
