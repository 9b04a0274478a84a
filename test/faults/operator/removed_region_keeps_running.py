"""The region that writes the backup is removed, and is left running. The others must take the backup over,
and its own clients must still read what is written elsewhere. With --control it is not removed."""
from lib.real import *

with tempfile.TemporaryDirectory() as bucket:
    with real(regions=("west", "east", "eu", "north"), shards=3, top=f'[backup]\nto = "{folder_bucket(bucket)}"\nencrypt = false\nregion = "north"') as c:
        keys = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(25)]
        c.conn("north-1").load(("SET", k, "old") for k in keys)
        time.sleep(20)
        if "--control" not in sys.argv:
            failed, said = c.run("west-1", "regions", "remove", "north")
            need(not failed, said)
        c.conn("west-1").load(("SET", k, "new") for k in keys)
        time.sleep(30)
        need(c.conn("north-1").pipeline([("GET", k) for k in keys]) == ["new"] * len(keys), "north's clients cannot read the new values")
        with real(port=15200, shards=3) as copy:
            failed, said = copy.run("east-1", "restore", "--from", f"file://{bucket}")
            found = copy.conn("east-1").pipeline([("GET", k) for k in keys]).count("new")
            need(not failed and found == len(keys), f"{said}the backup has {found} of {len(keys)} writes that are 30 s old")
