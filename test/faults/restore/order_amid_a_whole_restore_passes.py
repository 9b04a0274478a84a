"""A whole restore that exits with 0 has every user of its moment.

A whole restore is half done. One of the new cluster's shards then loses its data in all regions, and the operator follows status, since all is in the backup.
The same command must then write that shard's users again, or fail. With --control the nodes only restart."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url, keys = folder_bucket(folder), ["order:{%s}" % u for u in range(400)]
    with real(shards=4, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", key, "paid") for key in keys)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    with real(shards=2, size=6, regions=("west", "east")) as c:
        restore = lambda *more: tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), *more)
        print(said(restore("--shards", "0-2")))
        shard = 1 - ask(c, "west-1", "CLUSTER", "KEYSLOT", "homestead:restore") // 8192
        time.sleep(10)
        held = {n: [cell["shard"] for cell in json.loads(c.conn(n)("HS.ADMIN", "STATUS"))["cells"] or []] for n in c.names()}
        lost = [n for n in held if shard in held[n]]
        c.power_off(*lost, sig=signal.SIGKILL)
        for n in [] if control else lost:
            shutil.rmtree(c.data(n))
        c.start(*lost)

        def follow():
            failed, status = c.run("west-1", "status")
            if "start-empty" in status:
                print("start-empty:", c.run("west-1", "start-empty"))
            return not failed
        c.wait(follow, 15)
        need("NOBODY" not in (status := c.run("west-1", "status")[1]), "the trial is void: " + status)
        print(said(done := restore()))
        print("the cluster has", found := ask(c, "west-1", "DBSIZE"), "of", len(keys), "orders; status exits", c.run("west-1", "status")[0])
        sys.exit(done.returncode == 0 and found != len(keys))
