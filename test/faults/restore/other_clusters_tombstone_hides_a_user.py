"""In the old cluster, Ann was once erased, and came back. The data moves to a new cluster by `import`, and she places an order there, which is backed up.
One key of hers is then restored from the old cluster's backup. The new cluster's own backup must still have her at earlier moments,
as nobody has erased her since, so that her order can be restored after a mistaken DEL. --control leaves the old erasure out."""
from lib.backups import *

with real(regions=("west", "east"), shards=1) as old, real(regions=("west", "east"), shards=1, port=14500) as c:
    theirs, ours = folder_bucket(f"{old.dir}/backups"), folder_bucket(f"{c.dir}/backups")
    ask(old, "west-1", "SET", "name:{ann}", "Ann")
    control or ask(old, "west-1", "HS.ERASE", "{ann}")
    ask(old, "west-1", "MSET", "name:{ann}", "Ann", "wishes:{ann}", "kettle")
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", theirs)[0] == 0, "the trial is void: no backup")
    moved = subprocess.run([c.binary, "import", "--from", f"redis://{old.addr('west-1')}", "--addr", c.addr("west-1")], cwd=c.dir, capture_output=True, text=True)
    need(moved.returncode == 0, "the trial is void: " + said(moved))

    ask(c, "west-1", "SET", "order:{ann}:1", "tulips")
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", ours)[0] == 0, "the trial is void: no backup")
    moment = now()
    time.sleep(2)
    ask(c, "west-1", "DEL", "order:{ann}:1", "wishes:{ann}")
    back = tool(c, "restore", "--from", theirs, "--addr", c.addr("west-1"), "--other-cluster", "--break-sends", "--partition", "ann", "--match", "wishes:*")
    print("her wishes, from the old cluster's backup:", said(back))
    need(back.returncode == 0, "the trial is void")

    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", ours)[0] == 0, "the trial is void: no backup")
    print("an export of the earlier moment:", (exported := tool(c, "export", "--from", ours, "--at", moment)).stderr.splitlines()[-1])
    print("her order, from this cluster's backup:", said(tool(c, "restore", "--from", ours, "--at", moment, "--addr", c.addr("west-1"), "--partition", "ann", "--match", "order:*")))
    need("tulips" in exported.stdout and ask(c, "west-1", "GET", "order:{ann}:1") == "tulips", "her order was backed up, and cannot be restored")
