"""Ann pays with a ONCE id after a backup. The cluster is taken through `restore-folders`, and every key is deleted. The operator, whose machine
reaches only a gateway, restores the backup whole. That must be refused, or else her repeat of the payment, which it has taken back, must run.
With --control the machine reaches the nodes too."""
from lib.backups import *

isolate("-n")
with real(shards=1, regions=("west", "east")) as c:
    url, pay = folder_bucket(f"{c.dir}/backup"), ("HS.DO", "{ann}", "ONCE", "order", "RUN", 3, "DECRBY", "{ann}", 30)
    ask(c, "west-1", "SET", "{ann}", 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", *pay), time.sleep(2), c.stop(*c.names())
    shutil.move(f"{c.dir}/data", f"{c.dir}/copy")
    need((done := c.restore_folders(f"{c.dir}/copy", *c.names()))[0] == 0, "the trial is void: " + done[1])
    c.gateways = {"west": ["door"]}
    c.init(), c.start(*c.names(), "door")
    need(c.healthy("west-1", 60) and c.ready("door"), "the trial is void: the cluster did not start")
    need(ask(c, "door", "DEL", "{ann}") == 1 and c.wait(lambda: ask(c, "door", "DBSIZE") == 0, 20), "the trial is void: it is not empty")
    ports = ", ".join(str(c.port(n)) for n in c.names())
    control or subprocess.run(["nft", f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}"], check=True)
    print(said(done := tool(c, "restore", "--from", url, "--addr", c.addr("door"))))
    if "has been in use" not in done.stderr:
        need(done.returncode == 0, "the trial is void")
        ask(c, "door", *pay)
        need(ask(c, "door", "GET", "{ann}") == "70", "her payment was confirmed, and has not run")
