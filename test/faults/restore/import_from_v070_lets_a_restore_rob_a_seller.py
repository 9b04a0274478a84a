"""backups.md: "A user who has made or received a send since that moment is skipped and reported", unless you add --break-sends.

The old cluster runs v0.7.0 ($OLD_0afbe02d). Bob has once paid Carl. After a backup, Ann pays Bob 30. The shop moves to a new cluster with `homestead import`, and Bob is restored
there from the backup. That must be refused, or the 30 vanish. With --control the old cluster runs this release."""
from lib.backups import *

with (tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new,
      real(None if control else "0afbe02d", shards=1, regions=("west", "east")) as old):
    url, money = folder_bucket(folder), lambda c: [int(ask(c, "west-1", "MGET", f"wallet:{{{u}}}")[0] or 0) for u in ("ann", "bob", "carl")]

    def pay(a, b, amount):
        ask(old, "west-1", "HS.DO", f"{{{a}}}", "ONCE", "pay", "RUN", 3, "DECRBY", f"wallet:{{{a}}}", amount, 4, "HS.SEND", "INCRBY", f"wallet:{{{b}}}", amount)
        need(old.wait(lambda: sum(money(old)) == 200, 20), "the trial is void: the send did not arrive")
        time.sleep(3)
    os.chdir(new.dir)
    ask(old, "west-1", "SET", "wallet:{ann}", 100), ask(old, "west-1", "SET", "wallet:{bob}", 100), pay("bob", "carl", 10)
    need(old.run("west-1", "backup", "create", "--to", url, *["--no-encrypt"] * control)[0] == 0, "the trial is void: no backup")
    pay("ann", "bob", 30)
    moved = tool(new, "import", "--from", "redis://" + old.addr("west-1"), "--addr", new.addr("west-1"))
    need(moved.returncode == 0, "the trial is void: " + said(moved))
    print("After the move, Ann, Bob and Carl have", money(new))
    print(said(tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "bob", "--other-cluster", "--replace", "--at", "latest")))
    print("After the restore, they have", found := money(new))
    sys.exit(sum(found) != 200)
