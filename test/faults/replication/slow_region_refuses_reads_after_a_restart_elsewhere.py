"""A single slow region causes no refusals, as its reads go to their homes, and an orderly restart of one node refuses nothing.

us-west keeps writing faster than eu-north's thin links carry. Eight connections in eu-north read small values of us-west's users.
Then us-west's leader gets a SIGTERM. With --control it does not. With --quiet the writes end a second before."""
from lib.dev import *

with cluster("--port", "0", "--shards", "1", "--memory", "128MiB") as c:
    c.await_ready()
    leader = next(n for n in c.nodes("us-west") if json.loads(Conn(n["addr"])("HS.ADMIN", "STATUS"))["cells"][0]["leads"])
    west = Conn(next(n for n in c.nodes("us-west") if n != leader)["addr"])
    keys, done, errors, asked = [f"n{{us-west/u{i}}}" for i in range(8)], threading.Event(), [], []
    west.load(("SET", k, 0) for k in keys)
    for other in REGIONS[:3]:
        c.fault("cap", "eu-north", other, "200KB")

    quiet = threading.Event()

    def bulk():
        while not quiet.is_set():
            west.pipeline([("SET", f"bulk{{us-west/b{i}}}", os.urandom(5000).hex()) for i in range(25)])

    def reader(key):
        north = c.conn("eu-north")
        while not done.is_set():
            asked.append(at := time.monotonic())
            if isinstance(reply := north("GET", key), Error):
                errors.append((at, reply))

    threading.Thread(target=bulk, daemon=True).start()
    time.sleep(8)
    for key in keys:
        threading.Thread(target=reader, args=(key,), daemon=True).start()
    time.sleep(3)
    if "--quiet" in sys.argv:
        quiet.set()
    time.sleep(1)
    need(not errors, f"refused before the restart: {errors[:1]}")
    began = time.monotonic()
    if "--control" not in sys.argv:
        os.kill(leader["pid"], signal.SIGTERM)
    time.sleep(12)
    done.set()
    quiet.set()
    print(*{e for _, e in errors}, sep="\n")
    print(f"{len(errors)} of {len(asked)} reads were refused; they were sent at", sorted({round(at - began) for at, _ in errors}), "s")
    sys.exit(bool(errors))
