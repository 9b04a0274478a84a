"""A user is erased after the last backup, which is then restored into a new cluster. The user must not come back.
--control: the backup is brought up to date first."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(regions=("west", "east"), shards=2) as old:
        ask(old, "west-1", "SET", "address:{ann}", "secret")
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        ask(old, "west-1", "HS.ERASE", "{ann}")
        need(not control or old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no second backup")
    with real(regions=("west", "east"), shards=2) as new:
        done = tool(new, "restore", "--from", url, "--addr", new.addr("west-1"))
        need(done.returncode == 0, f"the trial is void: {said(done)}")
        need(ask(new, "west-1", "EXISTS", "address:{ann}") == 0, "the erased user is back")
