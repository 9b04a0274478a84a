"""One client reads many fields of a cold hash with one HMGET, while another deletes the hash. Other users write meanwhile.

The reply must have every field or none. One field is of 70 KB. --control reads without the delete.
With --list it is LRANGE of a cold list, and no element is large."""
from lib.real import *

control, lists = "--control" in sys.argv, "--list" in sys.argv
HASHES, FIELDS, TRIALS = 20, 15000, 12
value = lambda i: f"{i:08}" * (8750 if i == 0 and not lists else 75)

with real(regions=("west", "east"), shards=12) as c:
    conn = c.conn("west-1")
    users = [f"{{west/u{i}}}" for i in range(12000)]
    slots = dict(zip(users, conn.pipeline([("CLUSTER", "KEYSLOT", u) for u in users])))
    *others, TAG = sorted((u for u in users if slots[u] < 16384 // 12), key=slots.get)  # the users of one shard
    for h in range(HASHES):
        for at in range(0, FIELDS, 1000):
            if lists:
                need(conn("RPUSH", f"h{h}{TAG}", *map(value, range(at, at + 1000))) == at + 1000, "a load was refused")
            else:
                conn.load([("HSET", f"h{h}{TAG}", *(w for i in range(at, at + 1000) for w in (i, value(i))))])
    done = threading.Event()

    def shop():
        conn = c.conn("west-2")
        while not done.is_set():
            conn.pipeline([("SET", "cart:" + k, os.urandom(300).hex()) for k in others])

    time.sleep(1)
    (shoppers := threading.Thread(target=shop)).start()
    time.sleep(2)
    slot = conn("CLUSTER", "KEYSLOT", TAG)  # as a cluster client would
    reader = Conn(next(f"{r[2][0]}:{r[2][1]}" for r in conn.layout() if r[0] <= slot <= r[1]))
    reader.sock.settimeout(60)
    wrong = 0
    try:
        for h in range(TRIALS):
            key, deleter = f"h{h}{TAG}", c.conn("west-3")
            words = ["LRANGE", key, 0, -1] if lists else ["HMGET", key, *range(FIELDS)]
            reader.sock.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in (str(w).encode() for w in words)))
            began = time.monotonic()
            time.sleep(0.005 * (h + 1) if lists else 0.1 + 0.02 * h)
            if not control:
                deleter("DEL", key)
            reply = reader._reply()
            took = f"{time.monotonic() - began:.2f} s"
            if isinstance(reply, Error):
                print(key, took, reply)
                wrong += not reply.startswith("TRYAGAIN")
                continue
            missing = [i for i, v in enumerate(reply) if v != value(i)]
            torn = 0 < len(missing) < len(reply)
            wrong += torn
            print(key, took, f"{len(reply) - len(missing)} fields right, {len(missing)} nil", f"(numbers {missing[0]} to {missing[-1]})" if torn else "")
    finally:
        done.set()
        shoppers.join()
    print(f"{wrong} of {TRIALS} reads gave what the key never held")
    sys.exit(wrong > 0)
