"""erasing.md: at once, an earlier ONCE id "gets ERASED in place of its reply". moving-data.md: if --tag has renamed its key, a repeat "gets an error in place of its reply".

address:42 is changed under a ONCE id, and imported with --tag as address:{42}. User 42 is erased in the new cluster. No repeat may then give the address. With --control the key had its tag already."""
from lib.backups import *

with real(shards=1, regions=("west", "east"), port=15200) as target, real(shards=1, regions=("west", "east")) as source:
    key = "address:{42}" if control else "address:42"
    move = lambda c: c.conn("west-1")("HS.DO", key, "ONCE", "move-1", "RUN", 3, "GETSET", key, "1 High Street")
    ask(source, "west-1", "SET", key, "12 Secret Lane")
    need("Secret" in str(move(source)), "the trial is void: no write")
    os.chdir(target.dir)
    print(said(tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), "--tag", r"^address:(\d+)")))
    print("HS.ERASE:", ask(target, "west-1", "HS.ERASE", "{42}"))
    time.sleep(3)
    print("keys:", ask(target, "west-1", "DBSIZE"), "; the repeat:", reply := move(target))
    sys.exit("Secret" in str(reply))
