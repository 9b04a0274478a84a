"""Backups carry on when a region is added, and a whole restore keeps homes and pins.
`backup create --follow` runs while a region is added. With --control it is restarted after that."""
from lib.backups import *

users = [f"seller{i}" for i in range(20)]
with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=1) as old:
        def follow():
            process = subprocess.Popen([old.binary, "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addr("west-1"), "--follow"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            need(any("follows the changes" in line for line in process.stdout), "the trial is void: the backup never followed")
            return process
        follower = follow()
        try:
            old.regions["asia"] = ["asia-1", "asia-2", "asia-3"]
            old.init()
            old.start(*old.regions["asia"])
            need((added := old.run("west-1", "regions", "add", "asia"))[0] == 0, "the trial is void: " + added[1])
            if control:
                follower.terminate()
                follower.wait()
                follower = follow()
            for user in users:
                ask(old, "asia-1", "SET", f"stock:{{{user}}}", 5)
                ask(old, "asia-1", "HS.MOVE", f"{{{user}}}", "asia", "PIN")
            time.sleep(8)
        finally:
            follower.terminate()
            follower.wait()
    with real(shards=1, regions=tuple(old.regions)) as new:
        print("restore gives", said(tool(new, "restore", "--from", url, "--addr", new.addr("west-1"))))
        time.sleep(3)
        need(ask(new, "west-1", "DBSIZE") == len(users), "the trial is void: keys are missing")
        homes = [new.conn("west-1").home(f"{{{user}}}") for user in users]
        kept = sum(home["lane"] == "asia" and bool(home["pinned"]) for home in homes)
        print(f"{kept} of {len(users)} users are still pinned to asia; their homes are in {sorted({home['lane'] for home in homes})}")
        sys.exit(kept != len(users))
