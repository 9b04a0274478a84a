"""backups.md, of a whole restore: "If it is interrupted, the same command resumes it."
It is stopped with Ctrl-C amid a seller's 40,000 offers, which expire before it is run again. Once it has finished, the seller must be served.
With --control, the offers live for an hour."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=14300) as c:
    url, keys = folder_bucket(folder), [f"offer:{{west/seller}}:{i}" for i in range(40_000)]
    with real(shards=1, regions=("west", "east")) as old:
        end = int(time.time()) + 35
        old.conn("west-1").load((("SET", key, "x" * 200, "EXAT", end + 3600 * control) for key in keys), 500)
        ask(old, "west-1", "SET", "balance:{west/seller}", 100)
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    words = "restore", "--from", url, "--addr", c.addr("west-1")
    balance = lambda: str(c.conn("west-1")("GET", "balance:{west/seller}"))
    fenced = lambda: "FENCED" in str(c.conn("west-1")("HS.LOAD", "{west/seller}", 0, 0, "expect", ""))  # the seller's own, beside the cluster's
    with subprocess.Popen([c.binary, *words]) as first:
        while first.poll() is None and not fenced():
            time.sleep(0.005)
        first.send_signal(signal.SIGINT)
    time.sleep(max(0, end + 3 - time.time()))
    need(fenced() and "being restored" in balance(), "the trial is void: the restore was too quick")
    print(said(done := tool(c, *words)))
    need(done.returncode == 0, "the restore could not be resumed")
    need(c.wait(lambda: balance() == "100", 10), f"the restore has finished, and the seller still gets {balance()}\n{c.run('west-1', 'status')[1]}")
