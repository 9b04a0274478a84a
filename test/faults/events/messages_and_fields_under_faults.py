"""Travelling users publish in the transactions that store fields with deadlines, while nodes and regions fail and the shards double.
A subscriber must get an unbroken run of each channel's messages or be closed, and be able to read each one's write. No field may
go early or stay late. --seed=N draws other faults, and --control leaves them out."""
import random
from lib.dev import *
from lib.strikes import double_shards, strike

SEED = int(next((a[7:] for a in sys.argv if a.startswith("--seed=")), 1))
USERS = ["{%s/u%d}" % (REGIONS[i % 4], i) for i in range(12)]
WRITE = """local n = redis.call('INCR', KEYS[1])
redis.call('HSETEX', KEYS[2], 'PXAT', ARGV[2], 'FIELDS', 1, n, ARGV[2])
redis.call('PUBLISH', KEYS[3], n .. ' ' .. ARGV[1])
return n"""
SLACK_MS = 100
writes = {user: {} for user in USERS}  # by number: when it was first sent, when it was confirmed, and its field's deadline
wrong, counts, written, heard = [], {"messages": 0, "subscribers": 0, "reads": 0}, threading.Event(), threading.Event()


def now_ms() -> int:
    return int(time.time() * 1000)


def ask(c: Cluster, random: random.Random, region: str, *command):
    """Repeats a command until it is answered, or else returns None after a few tries."""
    for _ in range(3):
        with contextlib.suppress(OSError):
            if not isinstance(reply := c.conn(region, random.randrange(3))(*command), Error):
                return reply
            if not reply.startswith(("TRYAGAIN", "UNKNOWN", "LOADING")):
                wrong.append(f"{command[:2]} got {reply}")
        time.sleep(0.1)


def write(c: Cluster, random: random.Random, user: str) -> None:
    region = random.choice(REGIONS)
    while not written.is_set():
        sent, deadline, once, reply = now_ms(), now_ms() + random.randrange(200, 9000), os.urandom(8).hex(), None
        command = ("EVAL", WRITE, 3, "n" + user, "h" + user, "c" + user, "x" * random.choice([1, 1, 300, 20_000]), deadline)
        while reply is None:
            reply = ask(c, random, region, "HS.DO", user, "ONCE", once, "RUN", len(command), *command)
            region = random.choice(REGIONS) if reply is None or random.random() < 0.1 else region
        if (n := reply[1][0]) != len(writes[user]) + 1:
            return wrong.append(f"write {len(writes[user]) + 1} of {user} got {n}")
        writes[user][n] = sent, now_ms(), deadline
        time.sleep(0.03)


def read_fields(c: Cluster, random: random.Random) -> None:
    while not written.wait(0.05):
        user, began = random.choice(USERS), now_ms()
        if (reply := ask(c, random, random.choice(REGIONS), "HGETALL", "h" + user)) is not None:
            counts["reads"] += 1
            fields, ended = dict(zip(map(int, reply[::2]), map(int, reply[1::2]))), now_ms()
            wrong.extend(f"{user} showed field {n} {began - at} ms late" for n, at in fields.items() if at < began - 2000 - SLACK_MS)
            wrong.extend(f"{user} lacked field {n} {at - ended} ms early" for n, (_, confirmed, at) in list(writes[user].items())
                         if confirmed < began - 2000 and at > ended + SLACK_MS and n not in fields)


def listen(c: Cluster, random: random.Random, region: str) -> None:
    """Returns when it is closed, or once it should have all."""
    conn, users = c.conn(region, random.randrange(3)), random.choice([USERS, *([u] for u in USERS[:4]), [random.choice(USERS)]])
    if isinstance(conn(*(("PSUBSCRIBE", "c*") if users is USERS else ("SUBSCRIBE", "c" + users[0]))), Error):
        return
    since, last = now_ms(), {}
    counts["subscribers"] += 1

    def check_nothing_before(user: str, n: float) -> None:
        if missed := [m for m, (sent, _, _) in list(writes[user].items()) if m < n and sent > since]:
            wrong.append(f"a subscriber in {region} missed message {missed[0]} of {user}")

    conn.sock.settimeout(20)
    while True:
        *_, channel, text = conn._reply()
        if text == "end":
            break
        user, n = channel[1:], int(text.split()[0])
        if user not in last:
            check_nothing_before(user, n)
        elif n != last[user] + 1:
            wrong.append(f"a subscriber in {region} got message {n} of {user} after {last[user]}")
        last[user] = n
        counts["messages"] += 1
        if random.random() < 0.05 and (stored := ask(c, random, region, "MGET", "n" + user)) and int(stored[0] or 0) < n:
            wrong.append(f"{region} showed write {stored[0]} of {user} after message {n}")
    for user in users:
        if user not in last:
            check_nothing_before(user, float("inf"))
        elif last[user] != len(writes[user]):
            wrong.append(f"an open subscriber in {region} got {last[user]} of {len(writes[user])} messages of {user}")


def subscribe(c: Cluster, random: random.Random, region: str) -> None:
    while not heard.is_set():
        with contextlib.suppress(OSError):
            listen(c, random, region)
        time.sleep(0.3)


with cluster("--port", "0", "--memory", "256MiB", "--shards", "3") as c:
    draws = random.Random(SEED)

    def begin(work, *args) -> threading.Thread:
        thread = threading.Thread(target=work, args=(c, random.Random(draws.random()), *args), daemon=True)
        thread.start()
        return thread

    threading.excepthook = lambda failure: wrong.append(repr(failure.exc_value))
    writers = [begin(write, user) for user in USERS] + [begin(read_fields) for _ in range(2)]
    subscribers = [begin(subscribe, region) for region in REGIONS * 3]
    for turn in range(8):
        time.sleep(2)
        if turn == 4:
            double_shards(c, 6, "--no-wait")
        if "--control" not in sys.argv:
            strike(c, draws)
    double_shards(c, 6)
    time.sleep(4)
    written.set()
    for thread in writers:
        thread.join(30)
    time.sleep(3)
    heard.set()
    while any(thread.is_alive() for thread in subscribers):
        for user in USERS:
            ask(c, draws, "us-west", "PUBLISH", "c" + user, "end")
    time.sleep(9)
    wrong.extend(f"{user} kept its hash" for user in USERS if ask(c, draws, draws.choice(REGIONS), "EXISTS", "h" + user) != 0)
    print(sum(map(len, writes.values())), "writes,", counts)
    need(counts["messages"] > 1000 and counts["reads"] > 100, "the trial is void")
    need(not wrong, "\n".join(wrong[:20]))
