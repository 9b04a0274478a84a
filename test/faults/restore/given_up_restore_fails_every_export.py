"""backups.md: "To give a restore up and serve what it has written, send HS.FENCE OFF". The tool then advises to "add the missing users with --match '*' --other-cluster --break-sends".

One of two shards is restored, and the operator does both. The cluster has every key, and status is healthy. An export of it must then succeed,
and so must a whole restore of its own backup. With --control the operator also deletes homestead:restore, which nothing tells them to."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    with real(shards=2, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", "cart:{u%d}" % i, "kettle") for i in range(100))
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(f"{folder}/a"))[0] == 0, "the trial is void: no backup")
    with real(shards=2, regions=("west", "east")) as c:
        words = "restore", "--from", f"file://{folder}/a"
        need(c.run("west-1", *words, "--shards", "0")[0] == 0 and ask(c, "west-1", "HS.FENCE", "OFF") == "OK", "the trial is void")
        c.run("west-1", *words, "--match", "*", "--other-cluster", "--break-sends")
        if control:
            ask(c, "west-1", "DEL", "homestead:restore")
        need(c.healthy("west-1") and ask(c, "west-1", "EXISTS", *("cart:{u%d}" % i for i in range(100))) == 100, "the trial is void: keys are missing")
        print("export:", said(export := tool(c, "export", "--addr", c.addr("west-1"))))
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(f"{folder}/b"))[0] == 0, "the trial is void: no backup")
    with real(shards=2, regions=("west", "east")) as c:
        print("restore:", said(restore := tool(c, "restore", "--from", f"file://{folder}/b", "--addr", c.addr("west-1"))))
    sys.exit(export.returncode or restore.returncode)
