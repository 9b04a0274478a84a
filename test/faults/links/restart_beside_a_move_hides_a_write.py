"""A connection reads its own confirmed write, and so does every other connection of its region.

eu-north's leader is restarted with SIGTERM, and nothing else fails. Just before, it has applied the move of some other user from us-west to
eu-west, and has forwarded a write to eu-west, which waits there behind a few expensive ones. The moved user writes first. So the new leader cannot
apply that lane until it learns that the move is final. The old leader knows that already, applies the lane, and confirms the write.

With --control the other user does not move. With --dark, us-west is frozen for a while as the leader restarts."""
from lib.dev import *

TRIES, done = 10, threading.Event()


def traffic(region, key):
    """An ordinary user, with a write every 10 ms."""
    conn = c.conn(region)
    threading.Thread(target=lambda: [0 for _ in conn.file], daemon=True).start()
    while not done.wait(0.01):
        conn.sock.sendall(b"INCR %s\r\n" % key.encode())


with cluster("--shards", "1") as c:
    leads = lambda i: json.loads(c.conn("eu-north", i)("HS.ADMIN", "STATUS"))["cells"][0]["leads"]
    home, key, expensive = c.conn("eu-west"), "balance{eu-west/u}", ("LREM", "list{eu-west/u}", 0, "absent")
    time.sleep(4)
    home.load([("HS.MOVE", key, "eu-west", "PIN"), ("HS.MOVE", "n{us-west/n}", "us-west", "PIN"), *(("RPUSH", expensive[1], *range(5000)) for _ in range(16))], 1)
    expensives = [expensive] * round(130 / (timed_ms(lambda: home.pipeline([expensive] * 100))[1] / 100))  # 130 ms of them
    for other in "n{us-west/n}", "n{eu-west/n}":
        threading.Thread(target=traffic, args=("eu-west", other), daemon=True).start()
    confirmed = own = pool = 0
    for attempt in range(TRIES):
        c.await_ready()
        old = next(filter(leads, range(3)))
        node, traveller = c.nodes("eu-north")[old], "cart{us-west/traveller%d}" % attempt
        mover, writer, reader, arrived = (*(c.conn("eu-north", (old + i) % 3) for i in range(3)), c.conn("eu-west"))
        until_answered(lambda: writer("SET", key, "old"), 20, "the first write failed")
        dark = [n["pid"] for n in c.nodes("us-west") if "--dark" in sys.argv]
        until_answered(lambda: writer.home(traveller)["region"] == "us-west" or Error(), 30, "us-west has not got its lane back")
        time.sleep(bool(dark))
        threading.Timer(0.14, home.pipeline, [expensives]).start()
        need(mover("HS.MOVE", traveller, "us-west" if "--control" in sys.argv else "eu-west") == "OK", "the move failed")
        began = time.monotonic()
        writer.sock.sendall(b"SET %s new\r\n" % key.encode())
        time.sleep(0.004)
        os.kill(node["pid"], signal.SIGTERM)
        for pid in dark:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.03)
        arrived.sock.sendall(b"SET %s 1\r\n" % traveller.encode())
        reply, took = writer._reply(), time.monotonic() - began
        on_same, on_other = writer("GET", key), reader("GET", key)
        stale = 0
        while reply == "OK" and writer("GET", key) == "old" and stale < 3:
            stale = time.monotonic() - began - took
        print(f"SET new -> {reply} after {1000 * took:.0f} ms; then GET on the same connection -> {on_same}, on another -> {on_other}; old for {1000 * stale:.0f} ms", flush=True)
        confirmed, pool, own = confirmed + (reply == "OK"), pool + ((reply, on_other) == ("OK", "old")), own + ((reply, on_same) == ("OK", "old"))
        time.sleep(1.5)
        for pid in dark:
            os.kill(pid, signal.SIGCONT)
        c.fault("kill", node["name"])
        c.fault("start", node["name"])
        time.sleep(4.5)
    done.set()
print(f"of {confirmed} confirmed writes, {own} were missed by their own connection, and {pool} by another of the same region")
sys.exit(own + pool > 0)
