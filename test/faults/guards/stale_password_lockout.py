"""Clients that still have last month's password must not lock the others out of a restarted node."""
import random, threading
from lib.dev import *

STALE = 40

with cluster("--port", "0") as c:
    node = c.nodes("us-west")[0]
    hashed = subprocess.run([c.binary, "hash-password"], input="new\n", text=True, capture_output=True).stdout.strip()
    with open(node["config"], "a") as f:
        for name, right in ("shop", "write"), ("operator", "admin"):
            f.write(f"[[user]]\nname = '{name}'\nright = '{right}'\npassword_hash = '{hashed}'\n")

    def stale():
        while True:
            time.sleep(random.random())
            with contextlib.suppress(OSError):
                Conn(node["addr"])("AUTH", "shop", "old")

    for _ in range(STALE):
        threading.Thread(target=stale, daemon=True).start()

    refused, waits = 0, []
    for _ in range(4):  # whose turn comes first is luck, so restart several times
        c.fault("kill", node["name"])
        c.fault("start", node["name"])
        until_answered(lambda: Conn(node["addr"])("PING") and "up", 10, "the node did not start")
        time.sleep(2)
        start = time.monotonic()
        while Conn(node["addr"])("AUTH", "operator", "new") != "OK" and time.monotonic() - start < 12:
            refused += 1
            time.sleep(random.random() / 5)
        waits.append(round(time.monotonic() - start, 1))
    figure = f"beside {STALE} stale clients the right password was refused {refused} times, and signing in took {waits} s (given up at 12)"
    need(refused == 0, figure)
    print(figure)
