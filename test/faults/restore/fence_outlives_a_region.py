"""Nobody reads a user who is half restored. A restore of 60,000 keys is killed, the user is moved, and their new home dies.
All reads must be refused until the restore has been run again, beside a second run of it."""
from lib.backups import *

with real(shards=1) as c:
    url, keys = folder_bucket(f"{c.dir}/backups"), [f"order:{{west/seller}}:{i}" for i in range(60_000)]
    fill = lambda value: c.conn("west-1").load((("SET", key, value * 40) for key in keys), 500)
    read = lambda at: reply if isinstance(reply := c.conn(at)("MGET", *keys[::1000]), Error) else set(reply)
    restore = lambda: subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", "west/seller", "--at", "latest", "--replace"])
    fill("right")
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    fill("wrong")
    with restore() as first:
        c.wait(lambda: ask(c, "west-1", "DBSIZE") < len(keys), 60)
        first.kill()
    need(first.returncode != 0, "the trial is void: the restore was too quick")
    ask(c, "west-1", "HS.MOVE", keys[0], "east")
    c.stop(*c.regions["east"], sig=signal.SIGKILL)
    for _ in range(8):
        time.sleep(0.5)
        for at in "west-1", "eu-2":
            need(isinstance(reply := read(at), Error) and isinstance(c.conn(at)("GET", keys[-1]), Error), f"{at} reads {reply}")
    print(reply)
    runs = [restore(), restore()]
    while any(run.poll() is None for run in runs):
        need(isinstance(reply := read("eu-1"), Error) or reply == {"right" * 40}, f"a client reads {reply}")
    need(any(run.returncode == 0 for run in runs) and c.wait(lambda: read("west-1") == {"right" * 40}, 10), "the user was not restored")
    need(c.wait(lambda: ask(c, "west-1", "DBSIZE") == len(keys), 10), "keys are missing")
