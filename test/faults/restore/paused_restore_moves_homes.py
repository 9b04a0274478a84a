"""backups.md: after --others-stopped, "the cluster refuses the other run's writes".

A whole restore waits to pin its users in east, which is drained, and is paused. Another run finishes it, and the operator then pins them all in west.
The first run wakes, and must move nobody back. With --control it is killed."""
from lib.backups import *

keys = [f"balance:{{u{i}}}" for i in range(200)]
with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=1, regions=("west", "east", "eu")) as c:
        c.conn("east-1").load(("SET", key, 1) for key in keys)
        c.conn("east-1").load(("HS.MOVE", key, "east", "PIN") for key in keys)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    with real(shards=1, regions=("west", "east", "eu")) as c:
        restore, conn = ["restore", "--from", url, "--addr", c.addr("west-1")], c.conn("west-1")
        need(c.run("east-1", "drain")[0] == 0 and c.wait(lambda: "drained" in str(c.conn("west-1")("HS.MOVE", f"probe{time.time()}", "east")), 30), "the trial is void: east was not drained")
        first = subprocess.Popen([c.binary, *restore])
        need(c.wait(lambda: ask(c, "west-1", "DBSIZE") > len(keys), 60), "the trial is void: the first run wrote nothing")
        time.sleep(1), first.send_signal(signal.SIGKILL if control else signal.SIGSTOP)
        need(c.run("east-1", "undrain")[0] == 0 and (tool(c, *restore, "--others-stopped")).returncode == 0, "the trial is void: the second run failed")
        conn.load(("HS.MOVE", key, "west", "PIN") for key in keys)
        first.send_signal(signal.SIGCONT), first.wait(60), time.sleep(3)
        moved = sum(conn.home(key)["region"] != "west" for key in keys)
        need(moved == 0, f"{moved} of {len(keys)} users are back in east")
