"""A cluster is filled from a backup, and Ann joins it and is backed up. Every key is then deleted, and the cluster is filled from a later moment of
the first one, which has erased a user of that name. That must be refused, or else Ann must still be in her backup. --control leaves the erasure out."""
from lib.backups import *

with real(regions=("west", "east"), shards=1) as old, real(regions=("west", "east"), shards=1, port=14500) as c:
    theirs, ours = folder_bucket(f"{old.dir}/backup"), folder_bucket(f"{c.dir}/backup")
    back_up = lambda cluster, url: need(cluster.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    restore = lambda: tool(c, "restore", "--from", theirs, "--addr", c.addr("west-1"))
    ask(old, "west-1", "SET", "{bob}", "lamp"), back_up(old, theirs)
    need(restore().returncode == 0, "the trial is void: no first restore")
    ask(c, "west-1", "SET", "{ann}", "tulips"), back_up(c, ours)
    moment = now()
    time.sleep(2)
    ask(c, "west-1", "DEL", "{ann}"), ask(c, "west-1", "DEL", "{bob}")
    need(c.wait(lambda: ask(c, "west-1", "DBSIZE") == 0, 20), "the trial is void: it is not empty")
    control or ask(old, "west-1", "HS.ERASE", "{ann}")
    back_up(old, theirs), print(said(restore())), back_up(c, ours)
    need("tulips" in tool(c, "export", "--from", ours, "--at", moment).stdout, "nobody has erased Ann here, and her backup lacks her")
