"""The cluster client of phpredis 5.3 ends its process with a segmentation fault if MOVED names a node that its slot map lacks, and that
map lists no replicas. --valkey gives a slot of such a Valkey Cluster to a new primary. --control moves nothing."""
from lib.valkey import *

KEY = "cart:{us-west/u42}"
PROGRAM = """$r = new RedisCluster(null, [$argv[1]], 2, 2); $r->get($argv[2]); echo "ready\\n"; fgets(STDIN); $r->get($argv[2]);"""


def crashes(address, move):
    with subprocess.Popen(["php", "-r", PROGRAM, address, KEY], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
        need(app.stdout.readline() == "ready\n", "the trial is void: no first read")
        if "--control" not in sys.argv:
            move()
        app.communicate("\n")
    print("PHP ended with", app.returncode)
    return app.returncode != 0


need_library("PHP with phpredis", "php", "--ri", "redis")
if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        def give_slot():
            v.start(heir)
            v.ask(heir, "CLUSTER", "MEET", "127.0.0.1", first)
            time.sleep(5)
            for port in heir, first:
                given = v.ask(port, "CLUSTER", "SETSLOT", v.ask(first, "CLUSTER", "KEYSLOT", KEY), "NODE", v.ask(heir, "CLUSTER", "MYID"))
                need(given == "OK", f"the trial is void: {given}")

        first, heir = v.ports[0], v.ports[2] + 1
        for port in v.ports[1:]:
            replica = v.ask(port, "CLUSTER", "MYID")
            v.servers[port].kill()
            v.ask(first, "CLUSTER", "FORGET", replica)
        sys.exit(crashes(f"127.0.0.1:{first}", give_slot))
with cluster("--port", "0", "--memory", "128MiB") as c:
    def replace():
        c.fault("spawn", *["us-west"] * 3)
        for verb, nodes in ("add", c.nodes("us-west")[3:]), ("drain", old):
            subprocess.run([c.binary, "nodes", verb, *(n["name"] for n in nodes), "--addr", old[0]["addr"]], check=True, capture_output=True)
        time.sleep(1)

    time.sleep(3)
    old = c.nodes("us-west")
    sys.exit(crashes(old[0]["addr"], replace))
