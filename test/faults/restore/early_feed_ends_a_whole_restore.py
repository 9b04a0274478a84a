"""backups.md: "Until the restore has ended, clients get TRYAGAIN".

A whole restore begins, from a bucket that is 150 ms away, and its fence is up. While it reads the backup through, an application starts early, and
creates its feed, as the example shop does at each start. The restore must end well. With --control the application only tries a write."""
from lib.backups import *
from lib.valkey import relay

with s3() as (_, url):
    with real(shards=2, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", "balance:{%s}" % u, 100) for u in ["ann", *range(500)])
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    url = url.replace(":15000", f":{relay(15000, lambda data: data, 0.075)}")
    with real(shards=1, regions=("west", "east")) as c:
        conn = c.conn("west-1")
        run = subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while "being restored" not in str(conn("GET", "balance:{ann}")):
            need(time.sleep(0.02) or run.poll() is None, "the trial is void: no fence was seen")
        time.sleep(0.5)
        print("the application gets", conn("SET", "x", 1) if control else conn("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 4, "SNAPSHOT"))
        print("restore:", run.communicate(timeout=120)[0].strip().splitlines()[-1], f"(exit {run.returncode})")
        print("a deposit of 5 gives", balance := ask(c, "west-1", "INCRBY", "balance:{ann}", 5))
        sys.exit(balance != 105)
