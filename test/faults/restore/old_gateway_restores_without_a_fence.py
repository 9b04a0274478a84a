"""backups.md: "no client meets a user who is half restored". upgrading.md: "Upgrade gateways of v0.7.0 at any time before the next upgrade".

A cluster is upgraded from v0.7.0, and the upgrade is finished. Its gateway still runs v0.7.0, and status is healthy. This release's
`restore --partition --replace` is given that gateway as --addr, for a user with 40,000 keys. Meanwhile a client of a node reads the
user's balance, which is 100 before and in the backup, and adds to it if it finds it missing. With --control the gateway is upgraded too."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real("0afbe02d", regions=("west", "east"), shards=2) as c:
    new, url, key = build(folder), folder_bucket(f"{folder}/backups"), "balance:{west/ann}"
    c.gateways["west"] = ["door"]
    c.init()
    c.start("door", binary=new if control else None)
    for n in c.names():
        c.stop(n), c.start(n, binary=new)
        need(c.ready(n), "the trial is void: a node is not ready")
    c.binary = new
    need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 60), "the trial is void: the upgrade was not finished")
    need(c.healthy("west-1") and c.ready("door"), "the trial is void: " + c.run("west-1", "status")[1])
    conn = c.conn("west-1")
    conn.load(("SET", "order:{west/ann}:%d" % i, "kettle") for i in range(40_000))
    ask(c, "west-1", "SET", key, 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    restore = subprocess.Popen([new, "restore", "--from", url, "--addr", c.addr("door"), "--partition", "west/ann", "--at", "latest", "--replace"])
    missing, refused, deposits = 0, 0, []
    while restore.poll() is None:
        reply = conn.do(key, ("GET", key), options=("READ", "strong"))
        if isinstance(reply, Error):
            refused += 1
        elif reply[1][0] is None:
            missing += 1
            deposits.append(conn("INCRBY", key, 5))
        time.sleep(0.005)
    need(restore.returncode == 0, "the trial is void: the restore failed")
    print(f"{missing} strong reads found no balance, {refused} were refused. Deposits of 5 gave {deposits}. The balance is now {ask(c, 'west-1', 'GET', key)}.")
    sys.exit(missing > 0)
