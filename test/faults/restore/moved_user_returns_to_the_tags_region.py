"""Users keep their homes in a whole restore. These have tags that begin with `east/`, and have since moved to its neighbour eu.
With --control their tags name no region."""
from lib.backups import *

users = [f"{'' if control else 'east/'}u{i}" for i in range(20)]
homes = lambda c: [c.conn("eu-1").home(f"{{{user}}}")["lane"] for user in users]
with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=2) as old:
        for user in users:
            ask(old, "west-1", "SET", f"cart:{{{user}}}", "kettle")
            ask(old, "eu-1", "HS.MOVE", f"{{{user}}}", "eu")
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        need(set(homes(old)) == {"eu"}, "the trial is void: the users did not move")
    with real(shards=2) as new:
        print("the backup has their homes in", {json.loads(line)["home"] for line in tool(new, "export", "--from", url).stdout.splitlines()})
        print("restore gives", said(tool(new, "restore", "--from", url, "--addr", new.addr("east-1"))))
        time.sleep(4)
        after = homes(new)
        print(f"{after.count('eu')} of {len(users)} users have their home in eu; the homes are {set(after)}")
        sys.exit(set(after) != {"eu"})
