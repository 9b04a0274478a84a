"""A key's time to live is renewed at its home shortly before it ends, so the key never expires.
A client in a far region scans for it again and again, and must find it every time.

No fault is injected. --control renews the key a second earlier.
"""
from lib.dev import *

AHEAD, ROUNDS = 1.06 if "--control" in sys.argv else 0.06, 8
with cluster("--memory", "256MiB") as c:
    home, far, scans, misses, rounds = c.conn("us-west"), c.conn("eu-north"), 0, 0, 0
    for i in range(ROUNDS):
        key, renewed = "session:{us-west/u%d}" % i, []
        until_answered(lambda: home("HS.MOVE", key, "us-west", "PIN"), 10, "no pin")
        ends = time.time() + 2
        need(home("SET", key, "cart", "PXAT", int(ends * 1000)) == "OK", "the write was refused")
        renewal = threading.Timer(ends - AHEAD - time.time(), lambda: renewed.append(home("EXPIRE", key, 3600)))
        renewal.start()
        until_answered(lambda: far("GET", key) or Error(), 1.5, "the key did not arrive")
        found = []
        while time.time() < ends + 0.3:
            found.append(far("SCAN", 0, "MATCH", "session:{us-west/u%d}*" % i))
            time.sleep(0.002)
        renewal.join()
        if renewed == [1] and far("GET", key) == "cart":  # so it was there all along
            missed = found.count(["0", []])
            scans, misses, rounds = scans + len(found), misses + missed, rounds + bool(missed)
    print(f"{misses} of {scans} whole scans left out a key that their connection read before and after, in {rounds} of {ROUNDS} rounds")
    sys.exit(bool(misses))
