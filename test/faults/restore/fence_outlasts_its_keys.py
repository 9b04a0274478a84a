"""backups.md: if a restore of a large user is killed, their calls get TRYAGAIN "until you run it again with --replace".
A restore of a seller's 40,000 offers, with --match, is killed. The offers expire before it is run again. That must free the seller.
With --control, the offers live for an hour."""
from lib.backups import *

with real(shards=1, regions=("west", "east")) as c:
    url, keys = folder_bucket(f"{c.dir}/backups"), [f"offer:{{west/seller}}:{i}" for i in range(40_000)]
    words = "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", "west/seller", "--match", "offer:*", "--at", "latest", "--replace"
    end = int(time.time()) + 25
    c.conn("west-1").load((("SET", key, "x" * 200, "EXAT", end + 3600 * control) for key in keys), 500)
    ask(c, "west-1", "SET", "balance:{west/seller}", 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    balance = lambda: c.conn("west-1")("GET", "balance:{west/seller}")
    with subprocess.Popen([c.binary, *words]) as first:
        c.wait(lambda: "being restored" in balance(), 20)
        first.kill()
    time.sleep(max(0, end + 3 - time.time()))
    need("being restored" in balance(), "the trial is void: the restore was too quick")
    print(said(tool(c, *words)))
    need(c.wait(lambda: balance() == "100", 5), f"the seller still gets {balance()}")
