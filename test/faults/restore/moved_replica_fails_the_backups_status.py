"""backups.md: status says that the backup fails only if it does, and another node "carries the backup on within seconds".

A region of four nodes has [backup]. Each is drained and added again in turn, with no fault. Status must be healthy after each drain.
With --control the other region does the backup's work."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    with real(shards=4, size=4, regions=("west", "east"), top=f'[backup]\nto = "{folder_bucket(folder)}"\nencrypt = false\nregion = "{"east" if control else "west"}"') as c:
        for name in c.regions["west"]:
            time.sleep(15)
            need(c.run("west-1", "nodes", "drain", name)[0] == 0, "the trial is void: no drain")
            if not c.healthy("east-1", 90):
                print(said(tool(c, "backup", "verify", "--from", f"file://{folder}")))
                print(*re.findall(r"(?m)^homestead_backup.*", c.http(name, "/metrics")), sep="\n")
                sys.exit(f"90 s after the drain of {name}:\n" + c.run("east-1", "status")[1])
            need(c.run("west-1", "nodes", "add", name)[0] == 0, "the trial is void: no addition")
