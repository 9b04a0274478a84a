"""moving-data.md: an import from Homestead "copies the ONCE ids, so that a request which is repeated after the move does not run twice".

A payment is made under a ONCE id, the cluster is imported with --tag, and the payment is repeated. It must not run again, unless the import has failed or warned of that.
With --control the key has its tag already."""
from lib.backups import *

with real(shards=2, regions=("west", "east"), port=15200) as target, real(shards=1, regions=("west", "east")) as source:
    pay = lambda c, key: c.conn("west-1")("HS.DO", key, "ONCE", "order-17", "RUN", 3, "DECRBY", key, 30)
    key = "balance:{42}" if control else "balance:42"
    ask(source, "west-1", "SET", key, 100)
    print("source:", pay(source, key)[1:], pay(source, key)[1:])
    os.chdir(target.dir)
    print(said(done := tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), "--tag", r"^balance:(\d+)")))
    print("the repeat:", pay(target, "balance:{42}"), "; the balance:", balance := ask(target, "west-1", "GET", "balance:{42}"))
    sys.exit(balance != "70" and (control or done.returncode == 0 and "ONCE" not in done.stderr))
