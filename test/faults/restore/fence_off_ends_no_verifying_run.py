"""backups.md: "To give a restore up and serve what it has written, send `HS.FENCE OFF`. That ends any run".

A whole restore begins, from a bucket that is 150 ms away. While it reads the backup through, the operator gives it up with HS.FENCE OFF.
A client then gets DEL of Ann's coupon confirmed. The run must end, and the coupon stay absent. With --control the order comes once the run writes."""
from lib.given_up import *

with given_up_while_verifying() as (c, run):
    conn = c.conn("west-1")
    refused = 0
    while run.poll() is None:
        refused += "cluster is being restored" in str(time.sleep(0.05) or conn("GET", "coupon:{ann}"))
    print("restore:", run.communicate()[0].strip().splitlines()[-1], f"(exit {run.returncode})")
    print(refused, "later reads were fenced out. The deleted coupon reads", coupon := ask(c, "west-1", "GET", "coupon:{ann}"))
    sys.exit(coupon is not None or run.returncode == 0)
