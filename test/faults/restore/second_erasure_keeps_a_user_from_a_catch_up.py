"""Ann was once erased, and came back. A whole restore copies the cluster to a new one, which nobody uses yet. In the old cluster she is erased
again, comes back, and orders. The operator deletes her key in the new cluster, and adds users with `restore --other-cluster --match '*'` from the updated backup.
She has not been erased since the moment, but the two clusters' erasures cannot be compared. The restore must name her and fail, and an export must have her.
--control leaves the first erasure out, and she must be restored.  --folders takes the cluster back with `restore-folders` instead, and uses its own backup."""
from lib.backups import *

folders = "--folders" in sys.argv
with real(regions=("west", "east"), shards=1) as old, contextlib.ExitStack() as stack:
    url = folder_bucket(f"{old.dir}/backups")
    back_up = lambda: need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(old, "west-1", "SET", "name:{ann}", "Ann")
    control or ask(old, "west-1", "HS.ERASE", "{ann}")
    ask(old, "west-1", "SET", "address:{ann}", "to be erased")
    ask(old, "west-1", "SET", "order:{bob}", "old")
    if folders:
        c = old
        c.stop(*c.names())
        shutil.copytree(f"{c.dir}/data", f"{c.dir}/copy")
        c.start(*c.names())
        need(c.healthy("west-1", 60), "the trial is void: not healthy")
    else:
        back_up()
        c = stack.enter_context(real(regions=("west", "east"), shards=1, port=14500))
        need((whole := tool(c, "restore", "--from", url, "--addr", c.addr("west-1"))).returncode == 0, "the trial is void: " + said(whole))

    ask(old, "west-1", "HS.ERASE", "{ann}")
    ask(old, "west-1", "SET", "order:{ann}", "tulips")
    ask(old, "west-1", "SET", "order:{bob}", "roses")
    back_up()
    if folders:
        c.stop(*c.names())
        shutil.rmtree(f"{c.dir}/data")
        need((done := c.restore_folders(f"{c.dir}/copy", *c.names()))[0] == 0, "the trial is void: " + done[1])
        c.start(*c.names())
        need(c.healthy("west-1", 60), "the trial is void: not healthy")
    ask(c, "west-1", "DEL", "name:{ann}", "address:{ann}"), ask(c, "west-1", "DEL", "order:{bob}")
    done = tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--other-cluster", "--break-sends", "--match", "*")
    print("exit", done.returncode, done.stdout)
    print("Bob's order, Ann's order, her erased address:", got := ask(c, "west-1", "MGET", "order:{bob}", "order:{ann}", "address:{ann}"))
    need(got[0] == "roses", "the trial is void")
    need("erased since" not in done.stdout, "nobody has been erased since")
    if not control:
        need(done.returncode != 0 and '"ann", as they have an erasure' in done.stderr, "the restore did not refuse Ann: " + said(done))
        need("tulips" in tool(c, "export", "--from", url, "--partition", "ann").stdout, "an export lacks her order")
    else:
        need(done.returncode == 0 and got[1:] == ["tulips", None], "Ann's order was not restored, and her erased address is still served")
