"""backups.md: "You can restore everything, or one user, as of any moment that the backup covers... to undo a mistake, give a time at
least a second before it." promises.md: one clock may "be set at any time".

A backup is made by command. Ten seconds after some moment, the clock of a cart's leader is stepped by 20 ms, and the cart is deleted
just then. The backup is brought up to date. A restore to that moment must bring the cart back. With --control the clock is left alone."""
from lib.dev import *
from lib.wall_clock import set_clock

CART = "cart:{us-west/ann}"

with cluster("--shards", "1") as c:
    url, conn = folder_bucket(f"{c.dir}/backup"), c.conn("us-west")
    run = lambda *words: need(subprocess.run([c.binary, *words, "--addr", c.nodes()[0]["addr"]]).returncode == 0, "the trial is void")
    conn.load([("MSET", CART, "kettle", "name:{us-west/ann}", "Ann")])
    c.await_ready(), time.sleep(10)
    run("backup", "create", "--no-encrypt", "--to", url), time.sleep(3)
    moment = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(10)
    leader = next(n for n in c.nodes("us-west") if json.loads(Conn(n["addr"])("HS.ADMIN", "STATUS"))["cells"][0]["leads"])
    set_clock(leader["pid"], 0 if "--control" in sys.argv else 0.02)
    conn.load([("DEL", CART)])
    print("the mistake is at", time.strftime("%FT%TZ", time.gmtime()), flush=True)
    time.sleep(3), run("backup", "create", "--no-encrypt", "--to", url)
    run("restore", "--from", url, "--at", moment, "--partition", "us-west/ann", "--replace")
    print("the cart is", cart := until_answered(lambda: conn("GET", CART), 20, "no read"))
    sys.exit(cart != "kettle")
