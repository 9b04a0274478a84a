"""transactions.md: for a day a repeat of a ONCE id gets the first outcome, and ids are per partition. moving-data.md: only "if --tag has renamed its key" does it get an error in place of its reply.

Each checkout uses its order number as the id of two writes: to wallet:{N}, and to the untagged cart:N. The cluster is imported with the manual's --tag. The payments, whose keys
were not renamed, are repeated word for word, and must get their replies. With --control the two writes have different ids."""
from lib.backups import *

with real(shards=1, regions=("west", "east"), port=15200) as target, real(shards=2, regions=("west", "east")) as source:
    pay = [("HS.DO", f"wallet:{{{i}}}", "ONCE", f"order-{i}", "RUN", 3, "DECRBY", f"wallet:{{{i}}}", 30) for i in range(100)]
    source.conn("west-1").load(pay)
    source.conn("west-1").load(("HS.DO", f"cart:{i}", "ONCE", f"{'cart' if control else 'order'}-{i}", "RUN", 3, "SET", f"cart:{i}", "bought") for i in range(100))
    os.chdir(target.dir)
    print(said(done := tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), "--tag", r"^(?:cart|order):(\d+)")))
    need(done.returncode == 0 and "ONCE" not in done.stderr, "the trial is void: " + done.stderr)
    replies = target.conn("west-1").pipeline(pay)
    wrong = [r for r in replies if not isinstance(r, list) or "-30" not in str(r[1:])]
    print(f"{len(wrong)} of 100 repeated payments did not get their reply:", wrong[:1])
    sys.exit(bool(wrong))
