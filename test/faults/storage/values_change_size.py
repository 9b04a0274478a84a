"""Values grow and shrink together, in a cache far smaller than they are, while scripts hold them and nodes are killed.

Every answer is checked, and so is each node's memory against its bound."""
import hashlib, itertools, os, random, re, threading, time

from lib.dev import REGIONS, Error, cluster, need, until_answered

SECONDS, PHASE_SECONDS = int(os.environ.get("RUN_SECONDS", "120")), 8
SIZES, CLIENT_BYTES, BOUND_BYTES = [60, 900, 250, 6000, 120, 20000, 2500], 6 << 20, 384 << 20
# It keeps two values while their records are replaced, and sometimes runs long enough to be moved off the reactor.
SWAP = """local a, b = redis.call('GET', KEYS[1]) or '', redis.call('GET', KEYS[2]) or ''
redis.call('SET', KEYS[1], b) redis.call('SET', KEYS[2], a)
for i = 1, tonumber(ARGV[1]) do redis.call('STRLEN', KEYS[1]) end
return {a, b}"""


class Client(threading.Thread):
    """The only writer of its users, each of whom has two values."""

    def __init__(self, c, number):
        super().__init__(daemon=True)
        self.c, self.number, self.region, self.random = c, number, REGIONS[number % 4], random.Random(number)
        self.users, self.names, self.wrong, self.checked = {}, itertools.count(), [], 0

    def text(self, size):
        return hashlib.shake_128(self.random.randbytes(8)).hexdigest(max(1, size // 2))

    def plan(self, seat, size):
        """Returns a command, its right reply, and the user's values after it."""
        name, a, b = self.users.setdefault(seat, (f"{{{self.region}/{self.number}.{next(self.names)}}}", None, None))
        kind = self.random.randrange(6)
        if kind < 2 or not a:
            a = self.text(size + self.random.randrange(size // 4))
            return ("SET", "a" + name, a), "OK", (name, a, b)
        if kind == 2:
            at, part = self.random.randrange(len(a)), self.text(24)
            a = a[:at] + part + a[at + len(part):]
            return ("SETRANGE", "a" + name, at, part), len(a), (name, a, b)
        if kind == 3:
            return ("EVAL", SWAP, 2, "a" + name, "b" + name, self.random.choice([0] * 9 + [300])), [a, b or ""], (name, b or "", a)
        return (("GET", "a" + name), a, (name, a, b)) if kind == 4 else (("MGET", "a" + name, "b" + name), [a, b], (name, a, b))

    def batch(self, conn, size):
        seats = self.random.sample(range(min(CLIENT_BYTES // size // 2, 3000)), min(60, 200000 // size))
        plans = [self.plan(seat, size) for seat in seats]
        before = [self.users.pop(seat) for seat in seats]  # a user whose write has an unknown outcome is not used again
        for seat, was, (command, right, after), reply in zip(seats, before, plans, conn.pipeline([p[0] for p in plans])):
            if reply == right:
                self.users[seat], self.checked = after, self.checked + 1
            elif not isinstance(reply, Error) or reply.startswith("ERR"):
                self.wrong.append(f"{command[0]} for {was[0]} gave {reply!r:.80}, not {right!r:.80}")
            elif not reply.startswith("UNKNOWN"):
                self.users[seat] = was

    def run(self):
        began, conn = time.monotonic(), None
        while (elapsed := time.monotonic() - began) < SECONDS:
            try:
                conn = conn or self.c.conn(self.region, self.random.randrange(3))
                self.batch(conn, SIZES[int(elapsed / PHASE_SECONDS) % len(SIZES)])
            except OSError:
                conn = None
                time.sleep(0.1)

    def audit(self, conn):
        users = iter(self.users.values())
        while some := list(itertools.islice(users, 100)):
            replies = until_answered(lambda some=some: conn.pipeline([("MGET", "a" + name, "b" + name) for name, _, _ in some]), 30, "the audit was refused")
            self.wrong += [f"the audit found {reply!r:.80} for {name}" for (name, *values), reply in zip(some, replies) if reply != values]


def resident_bytes(c, node):
    try:
        return max(map(float, re.findall(r"(?m)^process_resident_memory_bytes (\S+)", c.get(node, "/metrics"))), default=0)
    except OSError:
        return 0


with cluster("--port", "0", "--shards", "3", "--memory", "32MiB") as c:
    clients, most, victims = [Client(c, number) for number in range(8)], 0, random.Random(1)
    for client in clients:
        client.start()
    while any(client.is_alive() for client in clients):
        for _ in range(10):
            time.sleep(1)
            most = max(most, *(resident_bytes(c, node) for node in c.nodes()))
        name = victims.choice(c.nodes())["name"]
        c.fault("kill", name)
        time.sleep(2)
        c.fault("start", name)
    c.await_ready(60)
    time.sleep(3)
    for client, region in itertools.product(clients, REGIONS):
        client.audit(c.conn(region))
    wrong, checked = [line for client in clients for line in client.wrong], sum(client.checked for client in clients)
    print(f"{checked} answers were right, {len(wrong)} were wrong, and a node took up to {most / 2**20:.0f} MiB")
    need(not wrong, "\n".join(wrong[:10]))
    need(checked > 100 * SECONDS and most > 0, "the trial is void: too little was answered")
    need(most <= BOUND_BYTES, "a node outgrew its bound")
