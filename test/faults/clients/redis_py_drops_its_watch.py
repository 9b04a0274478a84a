"""redis-py's cluster client runs a watched transaction unguarded, so that a confirmed deposit is overwritten. It raises no error.
WATCH and GET a balance of 100; someone else deposits 50, which is confirmed; MULTI, SET 100 - 30, EXEC. That must fail, or leave 120.
Between GET and EXEC:
  (no flag)  the node is stopped with SIGTERM, as in a rolling upgrade, and one plain GET goes through the same client. Default settings.
  --kill     the node dies. The client has reinitialize_steps=1, as clients.md tells it to.
  --control  nothing happens.
Needs redis-py 7.4."""
from lib.dev import *
import redis

control, kill = "--control" in sys.argv, "--kill" in sys.argv
with cluster("--port", "0", "--memory", "128MiB") as c:
    time.sleep(3)
    nodes, key = c.nodes("us-west"), "balance:{us-west/u42}"
    host, port = nodes[0]["addr"].split(":")
    client = redis.RedisCluster(host=host, port=int(port), decode_responses=True, **({"reinitialize_steps": 1} if kill else {}))
    client.set(key, 100)
    victim = next(n for n in nodes if n["cluster_addr"] == client.get_node_from_key(key).name)
    other = next(n for n in nodes if n is not victim)
    with client.pipeline(transaction=True) as pipe:
        pipe.watch(key)
        balance = int(pipe.get(key))
        client.get(key)  # another caller, and so a second connection in the pool
        need(Conn(other["addr"])("INCRBY", key, 50) == 150, "the trial is void: the deposit failed")
        if not control:
            os.kill(victim["pid"], signal.SIGKILL if kill else signal.SIGTERM)
            time.sleep(1.5)
        if not kill:
            client.get(key)  # the other caller again, which mends the slot map
        pipe.multi()
        pipe.set(key, balance - 30)
        try:
            outcome = pipe.execute()
        except redis.RedisError as error:
            outcome = repr(error)
    last = until_answered(lambda: Conn(other["addr"]).do(key, ("GET", key), options=("READ", "strong")), 20, "no read")[1][0]
    print(f"EXEC gave {outcome}; the balance is {last}, and should be 150")
    sys.exit(last != "150")
