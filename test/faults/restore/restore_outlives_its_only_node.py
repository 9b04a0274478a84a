"""A backup is restored into a cluster of one shard, through the node that leads it. That node is killed meanwhile, and the restore must finish.
With --control it lives."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=14300) as c:
    url, users = folder_bucket(folder), 40_000
    with real(shards=1, regions=("west", "east")) as old:
        old.conn("west-1").load((("SET", f"{{west/{i}}}", 1) for i in range(users)), 500)
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    leader = c.node_at(int(ask(c, "west-1", "CLUSTER", "SLOTS")[0][2][1]))
    with subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr(leader)]) as restore:
        while restore.poll() is None and ask(c, leader, "DBSIZE") < 100:
            time.sleep(0.01)
        need(restore.poll() is None, "the trial is void: the restore was too quick")
        if not control:
            c.stop(leader, sig=signal.SIGKILL)
    need(restore.returncode == 0 and c.wait(lambda: ask(c, "east-1", "DBSIZE") == users, 10), "the restore failed")
