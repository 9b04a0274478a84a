"""feeds.md, in v0.7.0 and now: after a GAP, "To rebuild your copy, create a new feed with SNAPSHOT", and "Restores and exports leave feeds out,
so create them again after a whole restore". The example shop does just that at each start.

The shop runs with -mail, and sends an order's mail. The cluster is backed up, and restored into a new one. The shop is started there, and must
serve. If it exits, it is started again, and then twice more after its feed has been dropped, so that it makes a new one with SNAPSHOT.
With --control the shop has not run with -mail before the backup."""
from lib.backups import *


def shop(c, program):
    with open(f"{c.dir}/cluster.json", "w") as f:
        json.dump({"Regions": list(c.regions), "rtt_ms": [[0, 30], [30, 0]], "Nodes": [{"Region": r, "Addr": c.addr(n)} for r in c.regions for n in c.regions[r]]}, f)
    with open(f"{c.dir}/shop.log", "w+") as log:
        run = subprocess.Popen([program, "-cluster", f"{c.dir}/cluster.json", "-region", "west", "-mail"], stderr=log)
        c.wait(lambda: run.poll() is not None or "Dear ada" in open(log.name).read(), 40)
        time.sleep(1)
        code, text = run.poll(), open(log.name).read()
        run.kill(), run.wait()
    print("the shop", "runs:" if code is None else f"exits with {code}:", text.strip().splitlines()[-1])
    return code is None and "Dear ada" in text


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["go", "build", "-o", program := f"{folder}/larkspur", "./examples/larkspur"], check=True, env={**os.environ, "CGO_ENABLED": "0"})
    with real(shards=1, regions=("west", "east")) as c:
        ask(c, "west-1", "SET", "order:{ada}:o1", '{"total_cents":1000}')
        need(control or shop(c, program), "the trial is void: no mail")
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(f"{folder}/backup"))[0] == 0, "the trial is void: no backup")
    with real(shards=1, regions=("west", "east")) as c:
        need(c.run("west-1", "restore", "--from", f"file://{folder}/backup")[0] == 0, "the trial is void: no restore")
        if not shop(c, program):
            shop(c, program)
            for _ in range(2):
                print("HS.FEED DROP:", ask(c, "west-1", "HS.FEED", "DROP", "orders"))
                shop(c, program)
            sys.exit(1)
