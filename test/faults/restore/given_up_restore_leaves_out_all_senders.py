"""backups.md: after HS.FENCE OFF, "`restore --match '*' --other-cluster --break-sends` then adds the users who are missing or half written".

Buyers pay sellers with HS.SEND, all sends arrive, and only then is the backup made. A whole restore is given up half way, and the documented command must add the missing users.
With --control the payments use no sends."""
from lib.backups import *

buyers, sellers = [f"balance:{{buyer{i}}}" for i in range(200)], [f"balance:{{seller{i}}}" for i in range(20)]
read = lambda c: until_answered(lambda: c.conn("west-1").pipeline([("GET", k) for k in buyers + sellers]), 20, "the trial is void: no answer")
total = lambda c: sum(int(v or 0) for v in read(c))
with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=2, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", key, 70) for key in buyers)
        c.conn("west-1").load(("INCRBY", sellers[i % 20], 30) if control else ("HS.DO", b, "RUN", 4, "HS.SEND", "INCRBY", sellers[i % 20], 30) for i, b in enumerate(buyers))
        need(c.wait(lambda: total(c) == 20_000, 20), "the trial is void: the sends did not arrive")
        time.sleep(3)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    with real(shards=2, regions=("west", "east")) as c:
        restore = lambda *more: print(said(tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), *more)))
        restore("--shards", "0")
        ask(c, "west-1", "HS.FENCE", "OFF")
        print((done := tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--match", "*", "--other-cluster", "--break-sends")).stdout, done.stderr)
        print(f"{read(c).count(None)} of 220 users are missing; the total is {total(c)} of 20000")
        sys.exit(total(c) != 20_000)
