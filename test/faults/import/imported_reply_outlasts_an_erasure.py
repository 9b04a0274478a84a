"""erasing.md: at once, "an earlier ONCE id still does not run again, and gets ERASED in place of its reply".

A tag is erased (three times, which "is safe to repeat") and used again, with a ONCE id whose reply has an address. The cluster is imported into another, and the user is erased there.
The id must then give ERASED. With --control the tag was never erased in the source."""
from lib.backups import *

with real(shards=1, regions=("west", "east"), port=15200) as target, real(shards=1, regions=("west", "east")) as source:
    move = lambda c: c.conn("west-1")("HS.DO", "{42}", "ONCE", "move-1", "RUN", 3, "GETSET", "address:{42}", "1 High Street")
    for _ in range(0 if control else 3):
        ask(source, "west-1", "HS.ERASE", "{42}")
    ask(source, "west-1", "SET", "address:{42}", "12 Secret Lane")
    need("Secret" in str(move(source)), "the trial is void: no write")
    os.chdir(target.dir)
    print(said(tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"))))
    print("HS.ERASE:", ask(target, "west-1", "HS.ERASE", "{42}"))
    time.sleep(3)
    print("the repeat:", reply := move(target))
    sys.exit("Secret" in str(reply))
