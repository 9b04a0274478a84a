"""Runs a Node.js client while leads keep moving, on Homestead or, with --valkey, on Valkey Cluster. The moves are planned: a node is added
and drained, or CLUSTER FAILOVER is ordered. With --paused, each node in turn stands still until another has taken over. --control moves nothing."""
from lib.valkey import *

PAUSED = "--paused" in sys.argv
# Moves come in runs, with a calm after each in which the clients get over them.
ROUNDS, RUN, CALM_SECONDS = 36 if PAUSED else 12, 3, 4
ELECTION_SECONDS = 0.45


def amid_moves(script):
    """Runs the program that is named after a script, and returns what that prints last, which is JSON."""
    need_node("ioredis")

    def trial(port, move, layout):
        with subprocess.Popen(["node", os.path.abspath(script)[:-2] + "js", port], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:
            try:
                need(app.stdout.readline() == "ready\n", "the trial is void: the clients did not connect")
                moves, last = 0, layout()
                for number in range(ROUNDS):
                    time.sleep(0.5) if "--control" in sys.argv else move(number)
                    if number % RUN == RUN - 1:
                        time.sleep(CALM_SECONDS)
                    moves, last = moves + ((now := layout()) != last), now
                need("--control" in sys.argv or moves >= ROUNDS / 4, f"the trial is void: leads moved only {moves} times")
                result = json.loads(app.communicate("\n", timeout=120)[0])
            finally:
                app.kill()
        print(f"{moves} moves: {result}")
        return result

    if "--valkey" in sys.argv:
        with replicated_valkey() as v:
            def fail_over(number):
                old, new = (v.ports[n % len(v.ports)] for n in (number, number + 1))
                if PAUSED:
                    v.servers[old].send_signal(signal.SIGSTOP)
                    time.sleep(ELECTION_SECONDS)
                v.ask(new, "CLUSTER", "FAILOVER", *["TAKEOVER"] * PAUSED)
                v.servers[old].send_signal(signal.SIGCONT)
                time.sleep(0.5)
            return trial(str(v.ports[0]), fail_over, lambda: [v.ask(port, "ROLE")[0] for port in v.ports])
    with cluster("--memory", "128MiB") as c:
        c.fault("spawn", "us-west")
        time.sleep(5)
        *nodes, extra = c.nodes("us-west")

        def pause(number):
            c.fault("pause", name := nodes[number % len(nodes)]["name"])
            time.sleep(ELECTION_SECONDS)
            c.fault("resume", name)
            time.sleep(0.2)

        def add_or_drain(number):
            subprocess.run([c.binary, "nodes", ("add", "drain")[number % 2], extra["name"], "--addr", nodes[0]["addr"]], check=True, capture_output=True)
        return trial(nodes[0]["addr"].split(":")[1], pause if PAUSED else add_or_drain, c.conn("us-west").layout)
