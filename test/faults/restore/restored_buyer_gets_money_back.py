"""Ann pays Bob after a backup. A restore of either alone must keep the total, or else fail. Eve has no sends, and must be restored.
With --old, v0.7.0 makes the backup and the payment, and the cluster is upgraded with a stop before the restores."""
from lib.backups import *

old = "--old" in sys.argv
with real("0afbe02d" if old else None, shards=2, regions=("west", "east")) as c:
    url = folder_bucket(f"{c.dir}/backups")
    total = lambda: sum(int(ask(c, "west-1", "GET", user)) for user in ("ann", "bob"))
    restore = lambda user: tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", user, "--at", "latest", "--replace")

    def check():
        for user in "ann", "bob":
            print(said(done := restore(user)))
            need(done.returncode == 1 and total() == 200, f"after a restore of {user}, the total is {total()}")
        need(restore("eve").returncode == 0, "a user without sends was not restored")
    for user in "ann", "bob", "eve":
        ask(c, "west-1", "SET", user, 100)
    need(c.run("west-1", "backup", "create", "--to", url, *["--no-encrypt"] * (not old))[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "HS.DO", "ann", "ONCE", "order", "RUN", 3, "DECRBY", "ann", 30, 4, "HS.SEND", "INCRBY", "bob", 30)
    need(c.wait(lambda: ask(c, "west-1", "GET", "bob") == "130", 20), "the trial is void: the send did not arrive")
    if old:
        c.stop(*c.names())
        c.binary = build(c.dir)
        c.start(*c.names())
        need(c.healthy("west-1"), "the trial is void: the cluster is not healthy")
    check()
