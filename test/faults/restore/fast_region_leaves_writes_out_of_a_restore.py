"""backups.md: when `backup create` ends, "the backup has every write that was confirmed before it began", and "a moment has every
write that was confirmed before it".

The clocks of us-west are 0.8 s fast, which the cluster accepts: status is healthy. Five times, the manual's "Try it" is run: a cart is
written there, backed up through us-east, deleted and restored. It must come back. With --control the clocks are right."""
from lib.dev import *
from lib.wall_clock import set_clock

with cluster("--shards", "2") as c:
    def run(*words):
        done = subprocess.run([c.binary, *words, "--addr", c.nodes("us-east")[0]["addr"]], capture_output=True, text=True)
        return Error(done.stdout + done.stderr) if done.returncode else done.stdout

    insist = lambda *words: until_answered(lambda: run(*words), 30, "the trial is void")
    for node in c.nodes("us-west"):
        set_clock(node["pid"], 0 if "--control" in sys.argv else 0.8)
    time.sleep(8), insist("status")
    url, conn, lost = folder_bucket(f"{c.dir}/backup"), c.conn("us-west"), 0
    for user in ("us-west/u%d" % i for i in range(5)):
        conn.load([("SET", cart := "cart:{%s}" % user, "kettle")])
        insist("backup", "create", "--no-encrypt", "--to", url)
        conn.load([("DEL", cart)])
        print(run("restore", "--from", url, "--partition", user, "--at", "latest", "--replace").strip())
        lost += until_answered(lambda: conn("GET", cart), 20, "no read") != "kettle"
    print(lost, "of 5 carts did not come back")
    sys.exit(lost > 0)
