"""backups.md: "A user who has made or received a send since that moment is skipped and reported", unless you add --break-sends.

After a backup, Ann gives Bob her only ticket: one write deletes her key and sends it. The shop moves to a new cluster with `homestead import`. Ann is then restored there from
the old cluster's backup. That must be refused, or both have the ticket. She had also made a send before the backup, unless --first. With --control Ann has one more key.
With --keys-only the import brings no record of her sends."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, tickets = folder_bucket(folder), lambda c: [ask(c, "west-1", "SMEMBERS", f"tickets:{{{u}}}") for u in ("ann", "bob")]

    def give(seat):
        ask(old, "west-1", "HS.DO", "{ann}", "ONCE", seat, "RUN", 3, "SREM", "tickets:{ann}", seat, 4, "HS.SEND", "SADD", "tickets:{bob}", seat)
        need(old.wait(lambda: seat in tickets(old)[1], 20), "the trial is void: the send did not arrive")
        time.sleep(3)
    ask(old, "west-1", "SADD", "tickets:{ann}", "seat-7")
    control and ask(old, "west-1", "SET", "name:{ann}", "Ann")
    if "--first" not in sys.argv:
        ask(old, "west-1", "SADD", "tickets:{ann}", "seat-6"), give("seat-6")
    time.sleep(3)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    give("seat-7")
    os.chdir(new.dir)
    moved = tool(new, "import", "--from", "redis://" + old.addr("west-1"), "--addr", new.addr("west-1"), *{"--keys-only"} & set(sys.argv))
    need(moved.returncode == 0, "the trial is void: " + said(moved))
    print(said(tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "ann", "--other-cluster")))
    print("Ann and Bob have", found := tickets(new))
    sys.exit("seat-7" in found[0])
