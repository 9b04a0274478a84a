"""Go's Consume works off a backlog of 50 KB documents. For 40 s the way to its nodes breaks each connection amid a large reply. Each retry
makes another MiB pending. Once the way is sound, every Consume of that group fails at once, from any region, and delivers nothing.
With --control no connection breaks."""
from lib.go_client import *

COUNT, faulty = 1600, threading.Event()


def proxy(addr):
    def pump(source, sink):
        with contextlib.suppress(OSError):
            passed = 0
            while (data := source.recv(65536)) and not (faulty.is_set() and (passed := passed + len(data)) > 300_000):
                sink.sendall(data)
        for s in source, sink:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
            for pair in ends, ends[::-1]:
                threading.Thread(target=pump, args=pair, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept, daemon=True).start()
    return "127.0.0.1:%d" % listener.getsockname()[1]


with cluster("--memory", "256MiB", "--shards", "2") as c:
    k = c.conn("us-west")
    k.sock.settimeout(60)
    until_answered(lambda: k("HS.FEED", "CREATE", "docs", "MATCH", "doc:*", "STREAMS", 1), 30, "the trial is void: no feed")
    keys = ["doc:{us-west/%d}" % i for i in range(COUNT)]
    k.load((("SET", key, "x" * 50_000) for key in keys), batch=20)
    until_answered(lambda: isinstance(n := k("XLEN", "feed:{docs:0}"), int) and n >= COUNT or Error(), 60, "the trial is void: the feed is late")
    app = GoClient(c, regions=[{"Name": "us-west", "Addrs": [proxy(n["addr"]) for n in c.nodes("us-west")]}])
    if "--control" not in sys.argv:
        faulty.set()
        threading.Timer(40, faulty.clear).start()
    runs = [app("Consume", "docs", seconds=55), GoClient(c)("Consume", "docs", seconds=15)]
    for r in runs:
        print(f"Consume gave {len(r['values'])} changes, and ended after {r['seconds']:.0f} s:", r["error"][:110])
    print("pending:", k("XPENDING", "feed:{docs:0}", "g")[0])
    sys.exit({key for r in runs for key in r["values"]} != set(keys))
