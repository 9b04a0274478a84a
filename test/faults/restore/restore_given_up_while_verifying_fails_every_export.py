"""backups.md: "To give a restore up and serve what it has written, send `HS.FENCE OFF`."

A whole restore is given up while it reads the backup through. The cluster is then used. Its exports must work.
With --control the order comes once the run writes."""
from lib.given_up import *

with given_up_while_verifying() as (c, run):
    print("restore:", run.communicate()[0].strip().splitlines()[-1], f"(exit {run.returncode})")
    ask(c, "west-1", "SET", "order:{bob}", "paid")
    print("the note:", ask(c, "west-1", "HGETALL", "homestead:restore"), "; status exits", c.run("west-1", "status")[0])
    print("export:", said(export := tool(c, "export", "--addr", c.addr("west-1"), "--out", f"{c.dir}/all.jsonl")))
    sys.exit(export.returncode != 0)
