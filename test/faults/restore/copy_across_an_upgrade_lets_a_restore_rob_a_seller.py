"""[backup] begins a copy of a shard in the west, which has been upgraded. In the east, which runs v0.7.0, Ann then pays Bob by a send.
The east is upgraded, and `finish-upgrade` is run, before that copy ends. A restore of Bob to before the payment must be refused, or the money is gone.
--control lets the copy end before `finish-upgrade`."""
from lib.backups import *
import glob

with tempfile.TemporaryDirectory() as folder:
    url, new = folder_bucket(f"{folder}/backups"), build(folder)
    copies = lambda: sorted(glob.glob(f"{folder}/backups/shards/00000/*"))
    ended = lambda copy: os.path.exists(f"{copy}/copy")
    # The low rate stands for a large shard: a copy takes about a minute.
    with real("0afbe02d", regions=("west", "east"), shards=1, top=f'[backup]\nto = "{url}"\nencrypt = false\nregion = "west"\nevery = "60s"\nrate = "100KiB"') as c:
        ann, bob = "balance:{east/ann}", "balance:{east/bob}"
        total = lambda: sum(int(ask(c, "east-1", "GET", key)) for key in (ann, bob))

        def upgrade(region):
            for n in c.regions[region]:
                c.stop(n)
                c.start(n, binary=new)
                need(c.ready(n, 60), "the trial is void: a node is not ready")

        need(c.wait(lambda: any(map(ended, copies())), 60), "the trial is void: no backup")
        c.conn("west-1").load((("SET", f"order:{{west/u{i}}}", noise(4000)) for i in range(1500)), batch=100)
        for key in ann, bob:
            ask(c, "east-1", "SET", key, 100)
        upgrade("west")
        earlier = copies()
        need(c.wait(lambda: time.sleep(3) or copies()[-1] not in earlier, 90), "the trial is void: no further copy began")
        time.sleep(3)
        copy, moment = copies()[-1], now()
        time.sleep(2)
        ask(c, "east-1", "HS.DO", ann, "ONCE", "order", "RUN", 3, "DECRBY", ann, 30, 4, "HS.SEND", "INCRBY", bob, 30)
        need(c.wait(lambda: ask(c, "east-1", "GET", bob) == "130", 20), "the trial is void: the send did not arrive")
        upgrade("east")
        c.binary = new
        need(not control or c.wait(lambda: ended(copy), 120), "the trial is void: the copy did not end")
        need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 60), "the trial is void: the upgrade did not finish")
        need(control or not ended(copy), "the trial is void: the copy ended too early")
        need(c.wait(lambda: ended(copy), 120), "the trial is void: the copy did not end")
        time.sleep(3)
        done = tool(c, "restore", "--from", url, "--at", moment, "--addr", c.addr("east-1"), "--partition", "east/bob", "--replace")
        print(said(done)[:200])
        need(total() == 200, f"after a restore of Bob without --break-sends, the total is {total()}, and not 200")
        need("other sends" in done.stderr, "the trial is void: the restore failed for another cause")
