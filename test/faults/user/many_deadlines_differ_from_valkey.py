"""Hashes with hundreds or thousands of fields that expire, whose deadlines are in pages, get the same random commands here and on Valkey.
They must stay equal through a restart, a split, a feed, an export, imports and restores, and an erasure must remove them. SEED picks the commands."""
from lib.backups import *
from lib.valkey import valkey
import random

isolate("-n")
draw, USER, faults = random.Random(int(os.environ.get("SEED", 1))), "{west/u}", []
SIZES = dict(zip((f"h{i}:{USER}" for i in range(4)), (140, 300, 1500, 9000)))
FAR = int(time.time() * 1000) + 10**8
pairs = lambda words: dict(zip(words[::2], words[1::2]))


def state(conn):
    """Each hash's fields, with their values and deadlines."""
    hashes = {key: pairs(until_answered(lambda: conn("HGETALL", key), 30, "no answer")) for key in SIZES}
    return {(key, name): (fields[name], at) for key, fields in hashes.items() if fields
            for name, at in zip(fields, until_answered(lambda: conn("HPEXPIRETIME", key, "FIELDS", len(fields), *fields), 30, "no answer"))}


def compare(what, got, want=None):
    want = state(theirs) if want is None else want
    wrong = [(k, got.get(k), want.get(k)) for k in got.keys() | want.keys() if got.get(k) != want.get(k)]
    print(f"{what}: {len(wrong)} of {len(want)} fields differ", *wrong[:3], flush=True)
    faults.extend(wrong)


def both(*words):
    """A refused write did not run. One that is UNKNOWN is repeated under its id."""
    once = ["HS.DO", USER, "ONCE", draw.getrandbits(60), "RUN", len(words)]
    while isinstance(got := ours(*once, *words), Error) and got.startswith(("TRYAGAIN", "UNKNOWN")):
        time.sleep(0.05)
    got, want = got if isinstance(got, Error) else got[1][0], theirs(*words)
    if got != want and not (isinstance(got, Error) and isinstance(want, Error)):
        faults.append(f"{words[:6]} gives {str(got)[:80]}, and on Valkey {str(want)[:80]}")


def fill():
    for key, size in SIZES.items():
        both("HSETEX", key, "PXAT", FAR, "FIELDS", size, *(w for i in range(size) for w in (f"f{i}", i)))


def change(steps):
    for _ in range(steps):
        key, other = draw.sample(list(SIZES), 2)
        names = [f"f{i}" for i in draw.sample(range(SIZES[key]), min(SIZES[key], draw.choice([1, 1, 3, 40, 200])))]
        fields, values, at = ["FIELDS", len(names), *names], [w for n in names for w in (n, draw.randrange(99))], FAR + draw.randrange(1000)
        if (kind := draw.randrange(40)) == 0:  # through the other's payload, in both directions
            payloads = until_answered(lambda: ours("DUMP", key), 30, "no answer"), theirs("DUMP", key)
            if all(payloads):
                until_answered(lambda: ours("RESTORE", other, 0, payloads[1], "REPLACE"), 30, "no answer"), theirs("RESTORE", other, 0, payloads[0], "REPLACE")
        elif kind < 3:
            both(*[("COPY", key, other, "REPLACE"), ("RENAME", key, other)][kind - 1])
        else:
            both(*draw.choice([("HSETEX", key, "PXAT", at, "FIELDS", len(names), *values), ("HSETEX", key, "KEEPTTL", "FIELDS", len(names), *values),
                               ("HPEXPIREAT", key, at, *draw.choice([[], [], ["NX"], ["XX"], ["GT"], ["LT"]]), *fields), ("HPEXPIREAT", key, 1, *fields),
                               ("HGETEX", key, "PXAT", at, *fields), ("HPERSIST", key, *fields), ("HPEXPIRETIME", key, *fields),
                               ("HSET", key, *values), ("HDEL", key, *names), ("HINCRBY", key, names[0], 1), ("HLEN", key)]))


def expire_some():
    for key, size in SIZES.items():
        both("HPEXPIREAT", key, int(time.time() * 1000) + 5000, "FIELDS", size // 3, *(f"f{i}" for i in draw.sample(range(size), size // 3)))


def fed():
    mirror, after = {}, "-"
    while entries := until_answered(lambda: ours("XRANGE", "feed:{all:0}", after, "+", "COUNT", 50), 30, "no answer"):
        after = "(" + entries[-1][0]
        for _, words in entries:
            entry = pairs(words)
            need("omitted" not in entry, "the trial is void: a change was omitted")
            if entry["op"] != "update":
                mirror[entry["key"]] = {}
            fields = mirror[entry["key"]]
            for word, value in zip(words[::2], words[1::2]):
                if word[0] == "+":
                    fields[word[1:]] = value, fields.get(word[1:], (0, -1))[1]
                elif word[0] == "@":
                    fields[word[1:]] = fields.get(word[1:], (None,))[0], int(value) or -1
                elif word[0] == "-":
                    fields.pop(word[1:], None)
    return {(key, name): field for key, fields in mirror.items() for name, field in fields.items()}


def run(*words):
    need((done := tool(c, *words, "--addr", c.addr("west-1"))).returncode == 0, f"{words}: {said(done)}")


with real(regions=("west", "east"), shards=1) as c, valkey() as server, contextlib.chdir(c.dir):
    ours, theirs, url = c.conn("west-1"), Conn(f"127.0.0.1:{server.port}"), folder_bucket(f"{c.dir}/backups")
    ask(c, "west-1", "HS.FEED", "CREATE", "all", "MATCH", "h?:*", "STREAMS", 1)
    fill(), change(100), fill(), run("backup", "create", "--no-encrypt", "--to", url), expire_some(), compare("at first", state(ours))
    c.stop(*c.names()), time.sleep(7), c.start(*c.names()), need(c.healthy("west-1", 60), "the cluster did not start")
    ours = c.conn("west-1")
    compare("cold, after some have expired", state(c.conn("east-1"))), change(100), fill(), change(30), time.sleep(2), compare("the feed", fed())
    moment, then = now(), state(theirs)
    time.sleep(2), run("backup", "create", "--no-encrypt", "--to", url), run("export", "--out", "all.jsonl")
    change(30), run("restore", "--from", url, "--partition", USER, "--replace", "--at", moment), compare("restored", state(ours), then)
    ask(c, "west-1", "DEL", *SIZES), run("import", "--from", "all.jsonl"), compare("exported and imported", state(ours), then)
    ask(c, "west-1", "DEL", *SIZES), run("import", "--from", f"redis://127.0.0.1:{server.port}"), compare("imported from Valkey", state(ours))
    run("shards", "split", "--to", "2")
    ours = c.conn("west-1")
    change(30), compare("split", state(ours)), time.sleep(2), compare("the feed, at the end", fed())
    ask(c, "west-1", "HS.ERASE", USER), time.sleep(5), compare("erased", state(ours) | fed(), {})
    c.close()
    c = Real(c.binary, f"{c.dir}/second", port=14400, regions=("west", "east"), shards=2)
    with contextlib.closing(c):
        c.init(), c.start(*c.names()), c.found(), need(c.healthy("west-1", 60), "the cluster did not start")
        run("restore", "--from", url), compare("a whole restore", state(c.conn("west-1")), then)
    print(*faults[:10], sep="\n")
    sys.exit(bool(faults))
