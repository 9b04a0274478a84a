"""node-redis asks for a new slot map when any node that it knows has been down for 5 s. If that turns it from a healthy node which still has its
requests, newer writes must not overtake those. Here its busiest node is restarted, and then another, each for 8 s. Meanwhile the
busiest of the rest stands still for 100 ms at a time. Needs node-redis 6.4 (in NODE_PATH). --control restarts nothing."""
from lib.dev import *

need_node("redis")
with cluster("--port", "0", "--memory", "128MiB", "--shards", "6") as c:
    time.sleep(4)
    app = subprocess.Popen(["node", os.path.abspath(__file__)[:-3] + ".js", c.nodes("us-west")[0]["addr"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def in_use():
        count = lambda n: float(re.search(r"total_commands_processed:(\d+)", Conn(n["addr"])("INFO", "stats"))[1])
        before = [count(n) for n in c.nodes("us-west")]
        time.sleep(1)
        return max(zip(c.nodes("us-west"), before), key=lambda pair: count(pair[0]) - pair[1])[0]

    def restart(node, slow=None):
        os.kill(node["pid"], signal.SIGTERM)
        for _ in range(70):
            if slow:
                os.kill(slow["pid"], signal.SIGSTOP)
            time.sleep(0.1)
            if slow:
                os.kill(slow["pid"], signal.SIGCONT)
            time.sleep(0.015)
        c.fault("start", node["name"])
        c.await_ready()
        time.sleep(15)  # for it to lead again

    try:
        time.sleep(2)
        if "--control" not in sys.argv:
            restart(first := in_use())
            second = in_use()
            restart(next(n for n in c.nodes("us-west") if n["name"] not in (first["name"], second["name"])), slow=second)
        print(app.communicate(timeout=60)[0].strip())
    finally:
        app.kill()
    lists = [[int(n) for n in c.conn("us-west")("LRANGE", f"list:{{us-west/u{user}}}", 0, -1)] for user in range(4)]
    need(all(lists), "the trial is void: nothing was written")
    wrong = [(a, b) for numbers in lists for a, b in zip(numbers, numbers[1:]) if b <= a]
    print(f"{len(wrong)} writes came out of order, or twice: {wrong[:5]}")
    sys.exit(bool(wrong))
