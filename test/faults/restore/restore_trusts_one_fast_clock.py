"""promises.md: "No key or ONCE id expires more than about 2 s early", "one clock may be wrong by any amount", and a node that cannot
tell the date "refuses the requests that need the date". backups.md: "ONCE ids and times to live come back too".

100 users have a name, and a cart that lives for an hour. They are backed up. One node's clock is set two hours ahead while its region is
cut off for 8 s. Meanwhile a restore with --replace begins through that node. The users must keep their carts.
With --control the clock is left alone."""
from lib.dev import *
from lib.wall_clock import set_clock

keys = ["cart:{us-east/u%d}" % i for i in range(100)]

with cluster("--shards", "2") as c:
    url, conn, node = folder_bucket(f"{c.dir}/backup"), c.conn("us-east"), c.nodes("us-west")[0]
    begin = lambda *words: subprocess.Popen([c.binary, *words, "--addr", node["addr"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    conn.load(("SET", key, "kettle", "EX", 3600) for key in keys)
    conn.load(("SET", "name:" + key[5:], "Ann") for key in keys)
    need(begin("backup", "create", "--no-encrypt", "--to", url).wait(60) == 0, "the trial is void")
    c.fault("cut", "us-west")
    set_clock(node["pid"], 0 if "--control" in sys.argv else 7200), time.sleep(5)
    restore = begin("restore", "--from", url, "--match", "*", "--at", "latest", "--replace")
    time.sleep(3), c.fault("heal")
    said = restore.communicate(timeout=90)[0]
    print(f"restore exits with {restore.returncode}:", said.strip().splitlines()[-1])
    time.sleep(3)
    left = until_answered(lambda: conn("EXISTS", *keys), 20, "no read")
    print(left, "of 100 carts are left. All had 59 minutes to live.")
    sys.exit(left != 100)
