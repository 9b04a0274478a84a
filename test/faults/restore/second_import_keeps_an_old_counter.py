"""backups.md: "A user who has made or received a send since that moment is skipped and reported ... a buyer would get back money that the seller keeps."

The shop rehearses its move with `homestead import`, and goes on using the old cluster, which is backed up. Ann pays Bob 30. The real move is `import --replace`.
Ann is then restored from the old cluster's backup, without --break-sends. That must be refused. With --control there is no rehearsal."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, money = folder_bucket(folder), lambda c: [int(ask(c, "west-1", "MGET", f"wallet:{{{u}}}")[0] or 0) for u in ("ann", "bob")]
    words = ["import", "--from", "redis://" + old.addr("west-1"), "--addr", new.addr("west-1")]

    def pay(amount):
        ask(old, "west-1", "HS.DO", "{ann}", "ONCE", f"pay-{amount}", "RUN", 3, "DECRBY", "wallet:{ann}", amount, 4, "HS.SEND", "INCRBY", "wallet:{bob}", amount)
        need(old.wait(lambda: sum(money(old)) == 100, 20), "the trial is void: the send did not arrive")
        time.sleep(3)

    def move(*flags):
        need((moved := tool(new, *words, *flags)).returncode == 0, "the trial is void: " + said(moved))
    os.chdir(new.dir)
    ask(old, "west-1", "SET", "wallet:{ann}", 100), pay(10)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    restore = lambda *flags: tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "ann", "--other-cluster", *flags)
    if not control:
        move()
    pay(30)
    move("--replace")
    print("After the move, Ann and Bob have", money(new))
    print(said(restore("--replace", "--at", "latest")))
    print("After the restore, they have", found := money(new))
    sys.exit(sum(found) != 100)
