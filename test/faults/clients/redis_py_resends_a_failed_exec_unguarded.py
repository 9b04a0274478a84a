"""redis-py's cluster client, on its defaults, does WATCH, GET, MULTI, SET, EXEC for eight users, whose home is a distant region.
A deposit was confirmed after each GET, so each EXEC must fail. The client's node crashes while their answers are on the way, and is started again.
--control: it crashes just before the EXECs are sent."""
from lib.dev import *
import redis, concurrent.futures

with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    nodes, keys = c.nodes("us-west"), [f"balance:{{eu-west/u{i}}}" for i in range(8)]
    clients = [redis.RedisCluster(host="127.0.0.1", port=int(nodes[0]["addr"].split(":")[1])) for _ in keys]
    victim = next(n for n in nodes if n["cluster_addr"] == clients[0].get_node_from_key(keys[0]).name)
    rival = Conn(next(n for n in nodes if n is not victim)["addr"])
    need(rival.pipeline([("SET", k, 500) for k in keys] + [("HS.MOVE", k, "eu-west", "PIN") for k in keys]) == ["OK"] * 16, "the trial is void")
    pipes = [client.pipeline(transaction=True) for client in clients]
    for pipe, key in zip(pipes, keys):
        pipe.watch(key)
        balance = int(pipe.get(key))
        pipe.multi()
        pipe.set(key, balance - 100)
    need(rival.pipeline([("INCRBY", k, 1000) for k in keys]) == [1500] * 8, "the trial is void: no deposits")

    def execute(pipe):
        try:
            return pipe.execute()
        except redis.RedisError as error:
            return f"{type(error).__name__}: {error}"[:60]

    control = "--control" in sys.argv
    fail = lambda: os.kill(victim["pid"], signal.SIGKILL)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        if control:
            fail(), time.sleep(0.1)
        outcomes = pool.map(execute, pipes)
        if not control:
            time.sleep(0.08), fail()
        time.sleep(1), c.fault("start", victim["name"])
        print("EXEC gave", list(outcomes))
    balances = [until_answered(lambda: rival.do(k, ("GET", k), options=("READ", "strong")), 20, "no read")[1][0] for k in keys]
    print("balances, which must be 1500:", balances)
    sys.exit(balances != ["1500"] * 8)
