"""A small user is restored in one atomic write. This seller has two short keys, and has made 30,000 sales with ONCE ids today.
One key is restored while a client reads it. With --control the sales have no ids."""
from lib.backups import *

with real(shards=1) as c:
    url, key = folder_bucket(f"{c.dir}/backups"), "price:{west/seller}"
    ask(c, "west-1", "SET", key, 100)
    c.conn("west-1").load((("HS.DO", key, *(() if control else ("ONCE", f"sale-{i}")), "RUN", 2, "INCR", "sold:{west/seller}") for i in range(30_000)), 200)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "SET", key, 1)
    time.sleep(2)
    restore = subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", key, "--match", "price:*", "--at", "latest", "--replace"])
    conn, seen = c.conn("west-1"), []
    while restore.poll() is None:
        if not isinstance(reply := conn.do(key, ("GET", key), options=("READ", "strong")), Error):
            seen += reply[1]
    need(restore.returncode == 0, "the restore failed")
    print(f"{seen.count(None)} of {len(seen)} strong reads found no price")
    sys.exit(None in seen)
