"""Leads move again and again between healthy nodes, as a node is added and drained, while cluster clients on their defaults are busy. Each has watched
transactions that must fail, and writes that must run once and in order. In Node.js those are not awaited, and in Python many threads or tasks share a client.
--slow keeps each transaction open for 3 s. --sudden sends only runs of writes that begin some 20 ms after a lone one, and so as that is redirected.
With --reads as well, the lone one is a read. With --at-once, the run begins after 2 ms.
--valkey does the same to Valkey Cluster, with CLUSTER FAILOVER, but without asyncio, which hangs there.
--control moves nothing. --lib=NAME runs only that client. Beside asyncio, redis-py is never redirected. Needs redis-py, and in NODE_PATH `npm i ioredis redis ioredis5@npm:ioredis@5`."""
from lib.valkey import *

SECONDS, USERS = 45, 12
os.environ.update({flag[2:].upper().replace("-", "_"): "1" for flag in ("--slow", "--sudden", "--reads", "--at-once") if flag in sys.argv})


def python_app(kind, port):
    import asyncio, collections, redis, redis.asyncio
    r, end = collections.Counter(), time.monotonic() + SECONDS
    key = lambda name, user: f"{name}:{{us-west/{kind}{user}}}"

    def counted(expected, got):
        r["writes"] += 1
        r["wrong"] += got != expected
        return got

    def push(client, user):
        n = 0
        while time.monotonic() < end:
            try:
                n = counted(n + 1, client.incr(key("count", user)))
            except redis.RedisError as error:
                r[f"error {error!r}"[:80]] += 1
                n = int(client.get(key("count", user)))

    def check_out(client, user):
        other = redis.RedisCluster(host="127.0.0.1", port=port)
        while time.monotonic() < end:
            try:
                with client.pipeline(transaction=True) as tx:
                    tx.watch(key("balance", user))
                    other.incr(key("balance", user))
                    time.sleep(3 if "SLOW" in os.environ else 0)
                    r["checkouts"] += 1
                    tx.multi()
                    tx.set(key("balance", user), 0)
                    tx.execute()
                    r["unguarded"] += 1
            except redis.WatchError:
                pass
            except redis.RedisError as error:
                r[f"error {error!r}"[:80]] += 1

    async def tasks():
        client = redis.asyncio.RedisCluster(host="127.0.0.1", port=port)

        async def task(user):
            n = 0
            while time.monotonic() < end:
                try:
                    n = counted(n + 1, await client.incr(key("count", user)))
                except redis.RedisError as error:
                    r[f"error {error!r}"[:80]] += 1
                    return
        await asyncio.gather(*map(task, range(4 * USERS)))
        await client.aclose()

    if kind == "asyncio":
        asyncio.run(tasks())
    else:
        client = redis.RedisCluster(host="127.0.0.1", port=port)
        threads = [threading.Thread(target=work, args=(client, user)) for work in (push, check_out) for user in range(USERS)]
        [t.start() for t in threads]
        [t.join() for t in threads]
    print(json.dumps({"wrong": 0, "unguarded": 0, **r}))


if sys.argv[1:2] == ["--app"]:
    sys.exit(python_app(sys.argv[2], int(sys.argv[3])))
libs = [a[6:] for a in sys.argv if a.startswith("--lib=")] or ["ioredis", "ioredis5", "redis", *(() if "SUDDEN" in os.environ else ("redis-py", "asyncio"))]
libs = [lib for lib in libs if lib != "asyncio" or "--valkey" not in sys.argv]
in_python = ("redis-py", "asyncio")
need_node(*(lib for lib in libs if lib not in in_python))
need_library("redis-py", sys.executable, "-c", "import redis")


def trial(port, move):
    """Calls a function again and again, which takes some seconds and returns how many leads it has moved."""
    script = os.path.abspath(__file__)
    apps = [subprocess.Popen([sys.executable, script, "--app", lib, port] if lib in in_python else ["node", script[:-2] + "js", lib, port, str(SECONDS)],
                             stdout=subprocess.PIPE, text=True) for lib in libs]
    try:
        end, turn, moves = time.monotonic() + SECONDS - 5, 0, 0
        time.sleep(3)
        while time.monotonic() < end and "--control" not in sys.argv:
            moves, turn = moves + move(turn), turn + 1
        results = [json.loads(app.communicate(timeout=SECONDS + 30)[0]) for app in apps]
    finally:
        for app in apps:
            app.kill()
    need(moves or "--control" in sys.argv, "the trial is void: no lead moved")
    print(f"at least {moves} leads moved")
    for lib, r in zip(libs, results):
        print(lib, r)
    return any(r["wrong"] or r["unguarded"] for r in results)


if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        def fail_over(turn):
            v.ask(heir := v.ports[(turn + 1) % 3], "CLUSTER", "FAILOVER")
            time.sleep(4)
            return v.ask(heir, "ROLE")[0] == "master"
        sys.exit(trial(str(v.ports[0]), fail_over))
with cluster("--memory", "128MiB", "--shards", "12") as c:
    c.fault("spawn", "us-west")
    time.sleep(5)
    first, extra, probe = c.nodes("us-west")[0], c.nodes("us-west")[3], c.conn("us-west")

    def add_or_drain(turn):
        before = probe.layout()
        subprocess.run([c.binary, "nodes", ("add", "drain")[turn % 2], extra["name"], "--addr", first["addr"]], check=True, capture_output=True)
        time.sleep(4)
        return sum(a != b for a, b in zip(before, probe.layout()))

    disturbed = trial(first["addr"].split(":")[1], add_or_drain)
    print(f"{c.total('redirects_total'):.0f} requests were redirected")
    sys.exit(disturbed)
