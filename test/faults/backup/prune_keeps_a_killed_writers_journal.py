"""`backup create --follow` is killed just after a user's write. The user is erased, a later backup copies the shard again,
and `backup prune` deletes every moment before that. The user's bytes must then be in no object. --control stops the first command cleanly."""
from lib.backups import *
import glob

secret = os.urandom(300_000)  # objects are sealed, but only one that holds this can be as large

with tempfile.TemporaryDirectory() as folder, real(regions=("west", "east"), shards=1) as c:
    url = folder_bucket(folder)
    create = ["backup", "create", "--to", url, "--addr", c.addr("west-1"), "--no-encrypt"]
    holders = lambda: [p.removeprefix(folder) for p in glob.glob(f"{folder}/**", recursive=True) if os.path.isfile(p) and os.path.getsize(p) > len(secret)]
    follower = subprocess.Popen([c.binary, *create, "--follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        need(c.wait(lambda: glob.glob(f"{folder}/shards/*/*/log/~*"), 60), "the trial is void: the backup has no journal")
        ask(c, "west-1", "SET", "card:{ann}", secret.decode(errors="surrogateescape"))
        need(c.wait(holders, 30), "the trial is void: the write was not backed up")
    finally:
        follower.send_signal(signal.SIGINT if control else signal.SIGKILL)
        follower.wait()
    ask(c, "west-1", "HS.ERASE", "ann")
    for pause, every in (3, "24h"), (62, "1m"), (3, "1m"):  # the erasure, a new copy, and a later moment of that
        time.sleep(pause)
        need(not (done := tool(c, *create, "--every", every)).returncode, said(done))
    print(said(done := tool(c, "backup", "prune", "--from", url, "--keep", "1s")))
    need(" 1 cop" in done.stdout, "the trial is void: the first copy was not pruned")
    need(not holders(), f"the erased value is still in {holders()}")
