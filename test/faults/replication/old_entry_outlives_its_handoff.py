"""As entry_outlives_its_handoff.py, but v0.5.0 writes the entry, and names its handoff by a bare position.

The cluster is stopped for an upgrade while Europe has the mover's write and not its handoff, and both American regions come back empty.
Lane us-east must go on, the old write must overwrite no newer one, and a write that shared its lane must stay. With --control the user does not move."""
from lib.real import *


def give_up_the_folders(c):
    """Follows status's advice: two emptied regions now wait until their folders are declared lost."""
    def work():
        for _ in range(60):
            time.sleep(0.3)
            status = subprocess.run([c.binary, "status", "--json", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True)
            for name, region in set(re.findall(r"`homestead declare-lost (us-[\w-]+)` in ([\w-]+)", status.stdout)):
                subprocess.run([c.binary, "declare-lost", "--addr", c.nodes(region)[0]["addr"], name], capture_output=True)
            if status.returncode == 0:
                return
    threading.Thread(target=work, daemon=True).start()


with tempfile.TemporaryDirectory() as scratch, cluster("--port", "0", "--shards", "1", "--memory", "128MiB", binary=build(scratch, "093aae1")) as c:
    new = shutil.copy(build(scratch), c.binary + ".new")
    c.await_ready()
    keys, west, east = [f"item{i}:{{us-west/mover}}" for i in range(300)], c.conn("us-west"), c.conn("us-east")
    west.load([("SET", keys[0], "first")])
    time.sleep(1)
    for a in "us-west", "us-east":
        for b in "eu-west", "eu-north":
            c.fault("cap", a, b, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(1000).hex()) for i in range(6000)), 200)
    for i in range(20):
        west("INCR", "n{us-west/other}")
    if "--control" not in sys.argv:
        need(east("HS.MOVE", keys[0], "us-east") == "OK", "the user did not move")
    need(east("MSET", *(w for k in keys for w in (k, "before the loss"))) == "OK", "the write was not confirmed")
    need(east("SET", "k{us-east/neighbour}", "kept") == "OK", "the neighbour's write was not confirmed")
    time.sleep(1)
    c.fault("wipe", "us-west", "us-east")
    c.fault("kill", "eu-west", "eu-north")
    c.fault("heal")
    os.replace(new, c.binary)  # which `dev` starts its nodes from
    subprocess.run([c.binary, "restore-folders", "--in-place", *(n["config"] for r in REGIONS for n in c.nodes(r))], check=True)
    c.fault("start", *REGIONS)
    give_up_the_folders(c)

    europe, began = until_answered(lambda: c.conn("eu-west"), 20, "Europe did not start"), time.monotonic()
    while isinstance(reply := europe("SET", "k{us-east/bystander}", 1), Error) and time.monotonic() - began < 20:
        time.sleep(0.2)
    stuck = isinstance(reply, Error)
    print(f"after {time.monotonic() - began:.0f} s, a bystander in lane us-east gets: {reply}")
    print(subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True).stdout)

    # The user writes each key anew. That also makes lane us-west as long as it was.
    confirmed = []

    def rewrite(part):
        conn = c.conn("eu-west")
        confirmed.extend(k for k in part if conn("SET", k, "after the loss") == "OK")

    threads = [threading.Thread(target=rewrite, args=(keys[i::2],)) for i in range(2)]
    [t.start() for t in threads], [t.join() for t in threads]
    time.sleep(3)
    read = lambda r: until_answered(lambda: c.conn(r)("MGET", *confirmed), 20, "no read")
    lost = {r: sum(v != "after the loss" for v in read(r)) for r in REGIONS}
    neighbour = [until_answered(lambda: c.conn(r)("GET", "k{us-east/neighbour}"), 20, "no read") for r in REGIONS]
    digests = {n["name"]: (d["digest"], d["applied"]) for n in c.nodes()[::3] for d in json.loads(Conn(n["addr"])("HS.ADMIN", "DIGEST"))}
    print(*digests.items(), sep="\n")
    print(f"lane us-east was {'stuck for 20 s' if stuck else 'served'}; of {len(confirmed)} writes confirmed after the recovery, the regions lack {list(lost.values())}")
    need(len(confirmed) > len(keys) / 2, "the trial is void: most writes were refused")
    need(set(neighbour) == {"kept"}, f"the neighbour's write reads as {neighbour}")
    sys.exit(stuck or any(lost.values()))
