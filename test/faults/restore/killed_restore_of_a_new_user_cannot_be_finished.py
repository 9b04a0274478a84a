"""backups.md: if the command is killed amid a large user's steps, their calls get TRYAGAIN until you run it again.

A large user who has never had a send is restored from another cluster's backup into a new cluster, and the command is killed amid its steps. Running it again
must finish them. With --control the backup is the cluster's own."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, new = folder_bucket(folder), old if control else new
    old.conn("west-1").load((("SET", f"order:{{ann}}:{i}", noise(200)) for i in range(60000)), 1000)
    time.sleep(3)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    words = ["restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "ann", *(["--replace", "--at", "latest"] if control else ["--other-cluster", "--break-sends"])]
    read = lambda: new.conn("west-1")("GET", "order:{ann}:1")
    with subprocess.Popen([new.binary, *words], stderr=subprocess.DEVNULL) as first:
        while first.poll() is None and not (isinstance(read(), Error) and isinstance(n := new.conn("west-1")("DBSIZE"), int) and n > 0):
            time.sleep(0.01)
        first.kill()
    time.sleep(2)
    need(isinstance(read(), Error), "the trial is void: it was not killed amid the steps")
    print(said(again := tool(new, *words)))
    print("Ann's read gives", read()[:100])
    sys.exit(again.returncode or ask(new, "west-1", "DBSIZE") != 60000)
