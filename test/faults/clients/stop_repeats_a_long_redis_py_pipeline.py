"""A SIGTERM makes redis-py's cluster client, on its defaults, run a long pipeline twice. The node refuses the rest of it, but exits before the client
has read all the replies, so the client sends everything again to another node. --control leaves the stop out. A number sets the size."""
from lib.real import *
import collections, multiprocessing, redis

size = next((int(a) for a in sys.argv if a.isdigit()), 1_000_000)
key = "balance:{west/u%d}"


def credit_everyone(port):
    pipe = redis.RedisCluster(host="127.0.0.1", port=port).pipeline()
    for user in range(size):
        pipe.incrby(key % user, 1)
    print("replies:", collections.Counter(str(r)[:40] for r in pipe.execute(raise_on_error=False)).most_common(5), flush=True)


with real(regions=("west", "east")) as c:
    time.sleep(3)
    used = redis.RedisCluster(host="127.0.0.1", port=c.port("west-1")).get_node_from_key("any").name
    victim = c.node_at(int(used.rsplit(":", 1)[1]))
    job = multiprocessing.get_context("fork").Process(target=credit_everyone, args=(c.port("west-1"),), daemon=True)
    job.start()

    def balances():
        reads = [("HS.DO", key % u, "READ", "bounded", "RUN", 2, "GET", key % u) for u in range(100)]
        return collections.Counter(int(r[1][0] or 0) for r in until_answered(lambda: c.conn("east-1").pipeline(reads), 20, "no reads"))

    need(c.wait(lambda: max(balances()), 120), "the pipeline did not start")
    if "--control" not in sys.argv:
        print("the stop took %.0f ms" % timed_ms(lambda: c.stop(victim))[1], flush=True)
    c.wait(lambda: max(balances()) > 1 or not job.is_alive(), 90)
    job.kill()
    print("the first 100 users, each credited 1, by balance:", dict(found := balances()))
    sys.exit(max(found) > 1)
