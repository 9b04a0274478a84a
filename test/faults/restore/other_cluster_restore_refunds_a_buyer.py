"""backups.md: "A user who has made or received a send since that moment is skipped and reported", unless you add --break-sends.

Ann pays Bob 10, and after a moment 30 more. The shop moves to a new cluster with `homestead import`. Ann is then restored there from the old cluster's backup, to that moment.
That must be refused, and the total stay 100. With --control the shop moves by a whole restore. With --first, both payments come after the moment."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, balances = folder_bucket(folder), lambda c: [int(ask(c, "west-1", "GET", f"balance:{{{u}}}") or 0) for u in ("ann", "bob")]

    def pay(n):
        ask(old, "west-1", "HS.DO", "{ann}", "ONCE", f"pay-{n}", "RUN", 3, "DECRBY", "balance:{ann}", n, 4, "HS.SEND", "INCRBY", "balance:{bob}", n)
        need(old.wait(lambda: sum(balances(old)) == 100, 20), "the trial is void: the send did not arrive")
        time.sleep(3)
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(old, "west-1", "SET", "balance:{ann}", 100)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    for n in 10, 30:
        if n == (10 if "--first" in sys.argv else 30):
            moment = now()
            time.sleep(2)
        pay(n)
    os.chdir(new.dir)
    moved = tool(new, *(["restore", "--from", url] if control else ["import", "--from", "redis://" + old.addr("west-1")]), "--addr", new.addr("west-1"))
    need(moved.returncode == 0 and balances(new) == [60, 40], "the trial is void: " + said(moved))
    print(said(tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), "--at", moment, "--partition", "ann", "--replace", "--other-cluster")))
    print("Ann and Bob have", found := balances(new))
    sys.exit(sum(found) != 100)
