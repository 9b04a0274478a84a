"""`homestead shards split` must double the shards while users write. No write may be lost or wait over 3 s.
A session token, a ONCE id and a pin must outlast it. Clients connect again as nodes restart. The control leaves the split out."""
from lib.real import *

control = "--control" in sys.argv
with real(shards=3) as c:
    conn, done, counts, pauses = c.conn("west-1"), threading.Event(), {}, []
    conn.load(("SET", f"order:{{west/u{i}}}", i) for i in range(5000))
    pay = lambda: c.conn("east-1").do("{west/ann}", ("INCRBY", "balance:{west/ann}", 5), options=("ONCE", "p1"))
    token = until_answered(pay, 20, "the trial is void: no write")[0]
    until_answered(lambda: conn("HS.MOVE", "{west/ann}", "eu", "PIN"), 20, "the trial is void: no pin")

    def shopper(i):
        node, key = f"west-{i % 3 + 1}", f"n:{{west/s{i}}}"
        while not done.is_set():
            n = counts.get(key, 0) + 1
            _, ms = timed_ms(lambda: until_answered(lambda: c.conn(node).do(key, ("INCR", key), options=("ONCE", n)), 60, "no write"))
            counts[key] = n
            pauses.append(ms)
            time.sleep(0.05)

    shoppers = [threading.Thread(target=shopper, args=(i,), daemon=True) for i in range(12)]
    [s.start() for s in shoppers]
    time.sleep(1)
    code, said = (0, "") if control else c.run("west-1", "shards", "split", timeout=300)
    time.sleep(1)
    done.set()
    [s.join() for s in shoppers]
    conn = c.conn("west-1")  # as the nodes have restarted
    shards = len(conn.layout())
    read = lambda *words: until_answered(lambda: conn(*words), 20, "no read")
    intact = all(read("GET", k) == str(n) for k, n in counts.items()) and read("DBSIZE") == 5001 + len(counts)
    session = until_answered(lambda: c.conn("eu-1").do("{west/ann}", ("GET", "balance:{west/ann}"), options=("SESSION", token)), 20, "the token failed")
    once = until_answered(pay, 20, "no repeat")[1] == [5] and session[1] == ["5"]
    pinned = str(conn("HS.MOVE", "{west/ann}", "west", "KEEPPIN")).startswith("PINNED")
print(f"split exited with {code} {said.strip()[:60]!r}; {shards} shards; intact {intact}, once {once}, pinned {pinned}; longest write {max(pauses):.0f} ms")
sys.exit(not (code == 0 and shards == (3 if control else 6) and intact and once and pinned and len(counts) == 12 and max(pauses) < 3000))
