"""A region is removed, so its neighbour is the home of its users, pinned ones too. A whole restore into a cluster with the
remaining regions must keep those homes and pins, and an export must name them. With --control the users are moved there by HS.MOVE."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(regions=("west", "east", "eu", "asia"), shards=2) as c:
    url, first = folder_bucket(f"{folder}/backups"), "east" if control else "eu"
    ask(c, "west-1", "SET", "cart:{pinned}", 1), ask(c, "west-1", "SET", "cart:{plain}", 1)
    ask(c, "west-1", "HS.MOVE", "{pinned}", first, "PIN"), ask(c, "west-1", "HS.MOVE", "{plain}", first)
    need(c.run("west-1", "regions", "remove", "eu")[0] == 0, "the trial is void: the region was not removed")
    c.stop(*c.regions["eu"])
    homes = lambda c: {u: (h["region"], h["pinned"]) for u in ("pinned", "plain") for h in [c.conn("east-1").home(f"{{{u}}}")]}
    before = homes(c)
    need(before == {"pinned": ("east", 1), "plain": ("east", 0)}, f"the trial is void: {before}")
    need(tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr("west-1")).returncode == 0, "the trial is void: no backup")
    exported = {json.loads(line)["home"] for line in tool(c, "export", "--from", url).stdout.splitlines()}
    with real(regions=("west", "east", "asia"), shards=2, port=15200) as new:
        print(said(tool(c, "restore", "--from", url, "--addr", new.addr("west-1"))))
        after = homes(new)
    print(f"HS.HOME before: {before}; the export's homes: {exported}; HS.HOME after the restore: {after}")
    need(after == before and exported == {"east"}, "homes or pins were lost")
