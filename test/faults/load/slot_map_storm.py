"""2,000 clients start at once, and each asks one node for the slot map of 1,024 shards. The node must answer all, and keep
its 32 leads. --control sends PING."""
import selectors
from lib.dev import *

cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 8, "this needs eight cores")
request = b"PING\r\n" if "--control" in sys.argv else b"CLUSTER SLOTS\r\nPING\r\n"
with open("workloads/overload.json") as f:
    workload = json.load(f)
workload.update(regions=REGIONS[:2], rtt_ms=[[0, 60], [60, 0]], region_share=[0.5, 0.5])  # to spare processors
tempfile.tempdir, Cluster.start_seconds = "/dev/shm", 60


def storm(sockets):
    """Returns how many got no answer."""
    waiting, deadline = selectors.DefaultSelector(), time.monotonic() + 30
    for s in sockets:
        waiting.register(s, selectors.EVENT_READ)
    for s in sockets:
        s.sendall(request)
    while waiting.get_map() and time.monotonic() < deadline:
        for key, _ in waiting.select(1):
            need(data := key.fileobj.recv(1 << 20), "a connection was closed")
            if data.endswith(b"+PONG\r\n"):
                waiting.unregister(key.fileobj)
    return len(waiting.get_map())


def await_calm(c):
    """A new cluster goes on spreading its leads, and each handover counts as an election."""
    deadline, seen = time.monotonic() + 90, None
    while seen != (seen := c.total("elections_total")):
        need(time.monotonic() < deadline, "the leads were still moving 90 s after the start")
        time.sleep(3)


with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
    json.dump(workload, file)
    file.flush()
    os.sched_setaffinity(0, cores[:6])
    with cluster("--workload", file.name, "--nodes", "32", "--shards", "1024", "--memory", "4GiB", "--port", "0") as c:
        os.sched_setaffinity(0, cores[6:8])
        await_calm(c)
        asked = c.nodes()[0]
        clients = [Conn(asked["addr"]) for _ in range(2000)]
        for client in clients:
            client("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
        time.sleep(2)
        before = c.total("elections_total")
        unanswered, ms = timed_ms(lambda: storm([client.sock for client in clients]))
        time.sleep(2)
        elections = c.total("elections_total") - before
figure = f"the answers took {ms:.0f} ms, and {unanswered} were missing; {elections:.0f} elections"
need(not unanswered and elections <= 10, figure)
print(figure)
