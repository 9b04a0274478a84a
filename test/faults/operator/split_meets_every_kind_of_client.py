"""Subscribers, blocked pops, SCAN, WATCH, tokens and expiring fields cross a split, through a gateway, while a region dies amid the copy.
A backup that follows must keep the fields' deadlines. With --control no region dies."""
import collections
import random

from lib.real import *

over, wrong, counts = threading.Event(), [], collections.Counter()
KEYS = [f"cart{{{i}}}" for i in range(300)]


def insist(c, *words, at=None):
    return until_answered(lambda: c.conn(at or random.choice(["door", "east-1", "eu-2"]))(*words), 60, f"{words[:2]} was never answered")


def again(work, *args):
    def loop():
        while not over.wait(0.05):
            with contextlib.suppress(OSError):
                work(*args)
    (thread := threading.Thread(target=loop, daemon=True)).start()
    return thread


def publish(c, i):
    n = counts["published", i] + 1
    insist(c, "HS.DO", f"{{{i}}}", "ONCE", n, "RUN", 2, "INCR", f"n{{{i}}}", 3, "PUBLISH", f"live{{{i}}}", n, 4, "HS.SEND", "RPUSH", f"jobs{i}", n)
    counts["published", i] = n


def listen(c, at, verb, name, i):
    conn, last = c.conn(at), None
    if isinstance(conn(verb, name), Error):
        return
    counts["subscriptions"] += 1
    floor = counts["published", i] + 2
    conn.sock.settimeout(25)
    while not over.is_set():
        try:
            *_, channel, n = conn._reply()
        except TimeoutError:
            return over.is_set() or wrong.append(f"{name} at {at} is deaf after {last}; {counts['published', i]} are published")
        if channel == f"live{{{i}}}":
            if int(n) > floor if last is None else int(n) != last + 1:
                wrong.append(f"{name} at {at} got {n} after {last}, floor {floor}")
            last, counts["heard"] = int(n), counts["heard"] + 1
            if not isinstance(seen := c.conn(at)("GET", f"n{{{i}}}"), Error) and int(seen or 0) < last:
                wrong.append(f"{at} heard {last} and read {seen}")


def pop(c, i):
    conn = c.conn("door")
    conn.sock.settimeout(25)
    while not over.is_set():
        conn("BLMOVE", f"jobs{i}", f"done{{jobs{i}}}", "LEFT", "RIGHT", 10)


def scan(c):
    cursor, seen = "0", set()
    while True:
        cursor, keys = insist(c, "SCAN", cursor, "MATCH", "cart*", "COUNT", 20)
        seen.update(keys)
        if time.sleep(0.1) or cursor == "0":
            break
    counts["scans"] += 1
    if seen != set(KEYS):
        wrong.append(f"SCAN missed {set(KEYS) - seen}")


def count(c):
    if not isinstance(n := c.conn(random.choice(["door", "eu-1"]))("DBSIZE"), Error):
        counts["DBSIZE"] += 1
        if not 0 <= n - len(KEYS) - BULK - 2 * len(USERS) <= 2 * len(USERS):  # each has up to two lists
            wrong.append(f"DBSIZE is {n}")


def hold(c):
    key, field = random.choice(KEYS), os.urandom(4).hex()
    insist(c, "HSETEX", key, "PX", 1500, "FIELDS", 1, field, 1, at="east-1")
    time.sleep(4)
    if insist(c, "HGET", key, field) is not None or insist(c, "HPEXPIRETIME", key, "FIELDS", 2, "held", "kept") != [FAR, -1]:
        wrong.append(f"{key} has wrong deadlines")
    counts["holds"] += 1


def watch(c, i):
    conn, key = c.conn("door"), f"n{{{i}}}"
    if conn("WATCH", key) == "OK" and not isinstance(before := conn("GET", key), Error):
        time.sleep(random.random() * 3)
        reply = conn.pipeline([("MULTI",), ("GET", key), ("SET", f"w{{{i}}}", 1), ("EXEC",)])[-1]
        counts["watches"] += 1
        if isinstance(reply, list) and reply[0] != before:
            wrong.append(f"WATCH missed {before} -> {reply}")


FAR, USERS, BULK = int(time.time() * 1000) + 10**7, range(6), 1000
with tempfile.TemporaryDirectory() as bucket, real(shards=2) as c:
    c.gateways["east"] = ["door"]
    c.init()
    c.start("door")
    insist(c, "PING", at="door")
    load = c.conn("west-1").load
    load(("HSET", k, "kept", 1, "held", 2, *(w for f in range(400 * (k[-2] == "7")) for w in (f, noise(100)))) for k in KEYS)
    load(("HPEXPIREAT", k, FAR, "FIELDS", 1, "held") for k in KEYS)
    load((("SET", f"bulk{i}", noise(20_000)) for i in range(BULK)), 50)
    load(w for i in USERS for w in (("SET", f"n{{{i}}}", 0), ("SET", f"w{{{i}}}", 1)))
    follower = subprocess.Popen([c.binary, "backup", "create", "--follow", "--no-encrypt", "--to", folder_bucket(bucket), "--addr", c.addr("door")])
    threads = [again(work, c, i) for work in (publish, pop, watch) for i in USERS] + [again(scan, c)] + [again(hold, c) for _ in range(8)]
    for i in USERS:
        again(listen, c, ["door", "east-2", "eu-1"][i % 3], "SUBSCRIBE", f"live{{{i}}}", i)
        again(listen, c, ["eu-3", "door", "east-3"][i % 3], "PSUBSCRIBE", "live*", i)
    again(count, c)
    try:
        time.sleep(3)
        for to in "4", "8":
            print(c.run("door", "shards", "split", "--to", to, "--no-wait"), flush=True)
            if "--control" not in sys.argv:
                time.sleep(random.random() * 5)
                c.power_off(*c.regions["west"], sig=signal.SIGKILL)
                time.sleep(6)
                c.start(*c.regions["west"])
            failed, said = c.run("door", "shards", "split", "--to", to)
            need(not failed, said)
            need(c.healthy("door", 60), c.run("door", "status")[1])
        time.sleep(3)
    finally:
        over.set()
        for thread in threads[:6]:
            thread.join()
        time.sleep(8)
        follower.terminate()
        follower.wait()
    need(all(counts[what] for what in ("heard", "scans", "holds", "watches", "DBSIZE")), f"the trial is void: {counts}")
    need(all(p.poll() is None for p in c.procs.values()), "a process has exited")
    for i in USERS:
        jobs = insist(c, "LRANGE", f"done{{jobs{i}}}", 0, -1) + insist(c, "LRANGE", f"jobs{i}", 0, -1)
        if jobs != [str(n + 1) for n in range(counts["published", i])] or int(insist(c, "GET", f"n{{{i}}}")) != len(jobs):
            wrong.append(f"jobs of {i}: {jobs}")
    with real(port=15200, shards=3) as copy:
        print(copy.run("east-1", "restore", "--from", f"file://{bucket}"))
        if (got := copy.conn("east-1").pipeline([("HPEXPIRETIME", k, "FIELDS", 2, "held", "kept") for k in KEYS])) != [[FAR, -1]] * len(KEYS):
            wrong.append(f"restored {got}")
    print(counts)
    need(not wrong, wrong)
