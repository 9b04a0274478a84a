"""A long-lived cluster client of phpredis goes on writing while all its region's nodes are replaced. Only MOVED would make it ask for a new map,
so it is stranded once the old nodes have stopped. --control replaces nothing, and kills the one node that it uses."""
from lib.dev import *

PROGRAM = """$r = new RedisCluster(null, [$argv[1]], 2, 2);
while (fgets(STDIN)) try { echo json_encode($r->set("cart:{us-west/u42}", 1)), "\\n"; } catch (Exception $e) { echo $e->getMessage(), "\\n"; }"""

need_library("PHP with phpredis", "php", "--ri", "redis")
with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    old = c.nodes("us-west")
    with subprocess.Popen(["php", "-r", PROGRAM, old[0]["addr"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
        def writes():
            for _ in range(5):
                print(file=app.stdin, flush=True)
                if (reply := app.stdout.readline().strip()) == "true":
                    break
                time.sleep(1)
            print("SET gave", reply)
            return reply == "true"

        need(writes(), "the trial is void: no first write")
        if "--control" in sys.argv:
            port = next(r[2][1] for r in c.conn("us-west").layout() if r[0] <= c.conn("us-west")("CLUSTER", "KEYSLOT", "{us-west/u42}") <= r[1])
            c.fault("kill", next(n["name"] for n in old if n["addr"].endswith(f":{port}")))
        else:
            c.fault("spawn", *["us-west"] * 3)
            for verb, nodes in ("add", c.nodes("us-west")[3:]), ("drain", old):
                subprocess.run([c.binary, "nodes", verb, *(n["name"] for n in nodes), "--addr", old[0]["addr"]], check=True, capture_output=True)
            for _ in range(5):
                time.sleep(1)
                writes()
            c.fault("kill", *(n["name"] for n in old))
        sys.exit(not writes())
