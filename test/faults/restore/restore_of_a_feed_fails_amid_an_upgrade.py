"""CHANGELOG.md: "Upgrade the machines that run `backup`, `restore` and `export` before `finish-upgrade`".

A cluster of v0.7.0 has a feed, and is backed up. This release's `restore` must fill a new cluster of v0.7.0 from that, or refuse before it writes.
With --control there is no feed."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url, new = folder_bucket(f"{folder}/backup"), build(folder)
    with real("0afbe02d", shards=2, regions=("west", "east")) as c:
        control or ask(c, "west-1", "HS.FEED", "CREATE", "orders", "MATCH", "order:*")
        c.conn("west-1").load(("SET", "balance:{%s}" % u, 100) for u in range(20_000))
        need(c.run("west-1", "backup", "create", "--to", url)[0] == 0, "the trial is void: no backup")
    with real("0afbe02d", shards=2, regions=("west", "east")) as c:
        c.binary = new
        for _ in range(2):
            print(said(done := tool(c, "restore", "--from", url, "--addr", c.addr("west-1"))), "; DBSIZE", keys := ask(c, "west-1", "DBSIZE"))
            if done.returncode == 0:
                break
        sys.exit(keys != (0 if done.returncode else 20_000))
