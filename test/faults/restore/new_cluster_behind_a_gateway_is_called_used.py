"""backups.md: a whole restore refuses only a cluster that has been in use.

A cluster loses all its disks, and the operator runs `found`. failures.md: "You have a new, empty cluster, into which you can restore a backup". Their machine reaches only a gateway,
as through a Kubernetes Service. The restore must fill it. With --control it can reach the nodes too."""
from lib.backups import *

isolate("-n")
os.environ["XDG_CACHE_HOME"] = (notes := tempfile.TemporaryDirectory()).name + "/notes"
with real(shards=2, regions=("west", "east")) as c:
    url = folder_bucket(f"{notes.name}/backup")
    c.conn("west-1").load(("SET", f"order:{{{i}}}", "paid") for i in range(100))
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    c.power_off(*c.names(), sig=signal.SIGKILL)
    shutil.rmtree(f"{c.dir}/data"), shutil.rmtree(notes.name + "/notes")
    c.gateways = {"west": ["door"]}
    c.init(), c.start(*c.names(), "door"), c.found()
    need(c.healthy("west-1") and c.ready("door"), "the trial is void: the new cluster did not start")
    ports = ", ".join(str(c.port(n)) for n in c.names())
    control or subprocess.run(["nft", f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}"], check=True)
    print(said(done := tool(c, "restore", "--from", url, "--addr", c.addr("door"))))
    sys.exit(done.returncode or ask(c, "door", "GET", "order:{7}") != "paid")
