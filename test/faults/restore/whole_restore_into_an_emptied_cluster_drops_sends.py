"""sends.md: after you restore everything to a moment, each send "that was made by then runs exactly once, so totals hold".

Buyers pay sellers with HS.SEND. A faulty job then deletes every key. The operator restores everything to a moment amid the payments, into that
cluster, which is now empty. The restore must refuse it, or else keep the total. With --control it goes into a new cluster."""
from lib.backups import *

buyers, sellers = [f"balance:{{west/buyer{i}}}" for i in range(3000)], [f"balance:{{east/seller{i}}}" for i in range(20)]
total = lambda c: sum(int(v or 0) for v in until_answered(lambda: c.conn("west-1").pipeline([("GET", k) for k in buyers + sellers]), 20, "the trial is void: no answer"))


def restore(c):
    print("restore:", said(done := tool(c, "restore", "--from", url, "--at", moment, "--addr", c.addr("west-1"))))
    if done.returncode == 0:
        c.wait(lambda: total(c) == 100 * len(buyers), 20)
        print(f"the total is {total(c)} of {100 * len(buyers)}; {ask(c, 'west-1', 'XLEN', 'homestead:send-errors')} sends have failed; status exits {c.run('west-1', 'status')[0]}")
    sys.exit(total(c) != 100 * len(buyers) if done.returncode == 0 else control)


with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=2, regions=("west", "east")) as c:
        backup = lambda: need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        pay = lambda some: c.conn("west-1").load((("HS.DO", b, "ONCE", "order-1", "RUN", 3, "DECRBY", b, 30, 4, "HS.SEND", "INCRBY", sellers[i % 20], 30) for i, b in enumerate(some)), 500)
        c.conn("west-1").load(("SET", key, 100) for key in buyers)
        backup()
        pay(buyers[:1500])
        moment = now()
        pay(buyers[1500:])
        need(c.wait(lambda: total(c) == 100 * len(buyers), 20), "the trial is void: the sends did not arrive")
        backup()
        c.conn("west-1").load(("DEL", key) for key in buyers + sellers)
        time.sleep(3)
        control or restore(c)
    with real(shards=2, regions=("west", "east")) as c:
        restore(c)
