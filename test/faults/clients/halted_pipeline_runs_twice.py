"""redis-py, on its defaults, sends a pipeline of credits through a load balancer, which halts between two requests. Meanwhile its node gets a SIGTERM (--stop).
No server can tell that from the pipeline's end, so the connection is closed, and the first half runs twice. --valkey shows the same on Valkey.
--drain drains the node instead, which must repeat nothing. --brief halts for a second after every tenth of the pipeline, and --amid halts inside a
request: a SIGTERM must repeat nothing with either. Needs redis-py."""
from lib.valkey import *
import collections, redis

USERS, key = 1000, "balance:{us-west/u%04d}"
SIZE = len(b"".join(redis.Connection().pack_command("INCRBY", key % 0, 1)))
halts, seconds = ({n * 100 * SIZE for n in range(1, 10)}, 1) if "--brief" in sys.argv else ({500 * SIZE + 9 * ("--amid" in sys.argv)}, 6)


def balance(listener, ports, fault):
    """Joins each connection to the first port that takes it. The first pipeline is halted, and the fault begins at its first halt."""
    def pump(source, sink):
        sent = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1):  # so that it halts at just that byte
                if sent or data == b"*" and source.recv(14, socket.MSG_PEEK).endswith(b"INCRBY\r"):
                    sent += 1
                sink.sendall(data)
                if sent in halts:
                    if sent == min(halts) and not faults:
                        faults.append(threading.Thread(target=fault))
                        faults[0].start()
                    halts.remove(sent)
                    time.sleep(seconds)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        client, _ = listener.accept()
        for port in ports:
            with contextlib.suppress(OSError):
                node = socket.create_connection(("127.0.0.1", port))
                for ends in (client, node), (node, client):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
                break


def trial(ports, fault):
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, ports, fault), daemon=True).start()
    pipe = redis.Redis(port=listener.getsockname()[1]).pipeline(transaction=False)
    for user in range(USERS):
        pipe.incrby(key % user, 1)
    print("errors:", sum(isinstance(reply, Exception) for reply in pipe.execute(raise_on_error=False)))
    need(faults, "the trial is void: the pipeline did not halt")
    reads = [("GET", key % user) for user in range(USERS)]
    found = collections.Counter(int(r or 0) for r in until_answered(lambda: Conn(f"127.0.0.1:{ports[-1]}").pipeline(reads), 20, "no reads"))
    print("users, each credited 1, by balance:", dict(found))
    faults[0].join()
    sys.exit(max(found) > 1)


faults = []
isolate("-n")
if "--valkey" in sys.argv:
    with valkey("--appendonly", "yes") as server:
        trial([server.port], server.restart)
with cluster("--port", "0", "--shards", "4", "--memory", "128MiB") as c:
    if "--drain" in sys.argv:
        c.fault("spawn", "us-west")
        seconds = 30
    first, second, *others = c.nodes("us-west")
    until_answered(lambda: c.conn("us-west")("SET", "any:{us-west/u0}", 1), 20, "the region takes no writes")

    def drain():
        subprocess.run([c.binary, "nodes", "replace", first["name"], others[-1]["name"], "--addr", second["addr"]], check=True, stdout=subprocess.DEVNULL)
        print("drained after %.0f s of the halt" % (time.monotonic() - began))

    began = time.monotonic()
    trial([int(n["addr"].split(":")[1]) for n in (first, second)], drain if "--drain" in sys.argv else lambda: os.kill(first["pid"], signal.SIGTERM))
