"""A node or gateway that was paused runs, as it resumes, the requests of connections that their clients closed long ago, over later confirmed writes.
go-redis on its defaults, behind a load balancer as clients.md advises. One caller, one command at a time, and no error at all:
SET paid -> OK, SET shipped -> OK, GET -> shipped. The node resumes. A strong read gives paid.
Needs only Go. --gateway pauses a gateway instead. --control kills and restarts the node instead of pausing it."""
from lib.dev import *

control, gateway = "--control" in sys.argv, "--gateway" in sys.argv


def balancer(backends):
    """Passes each new connection to the next of the backends, and its end too."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy(a, b):
        with contextlib.suppress(OSError):
            while data := a.recv(65536):
                b.sendall(data)
        with contextlib.suppress(OSError):
            b.shutdown(socket.SHUT_RDWR)

    def serve():
        for n in range(1000):
            near = listener.accept()[0]
            far = Conn(backends[n % len(backends)]).sock
            far.settimeout(None)
            for pair in (near, far), (far, near):
                threading.Thread(target=copy, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "127.0.0.1:%d" % listener.getsockname()[1]


with cluster("--port", "0", "--memory", "128MiB") as c, contextlib.ExitStack() as processes:
    program = os.path.join(os.path.dirname(c.binary), "app")
    subprocess.run(["go", "build", "-o", program, os.path.abspath(__file__)[:-3] + ".go"], check=True)
    time.sleep(3)
    key, conn = "order:{us-west/u42}:7", c.conn("us-west")
    slot = conn("CLUSTER", "KEYSLOT", key)
    port = next(r[2][1] for r in conn.layout() if r[0] <= slot <= r[1])
    victim, *others = sorted(c.nodes("us-west"), key=lambda n: n["addr"].endswith(f":{port}"))  # not the key's leader
    stop, go_on = [lambda verb=verb: c.fault(verb, victim["name"]) for verb in (("kill", "start") if control else ("pause", "resume"))]
    if gateway and not control:
        process = subprocess.Popen([c.binary, "gateway", "--config", f"{c.dir}/gateway-us-west.toml"], stderr=subprocess.DEVNULL)
        processes.callback(process.kill)
        victim = {"name": "the gateway", **next(g for g in json.load(open(c.file))["gateways"] if g["region"] == "us-west")}
        until_answered(lambda: Conn(victim["addr"])("GET", key), 20, "no gateway")
        stop, go_on = lambda: process.send_signal(signal.SIGSTOP), lambda: process.send_signal(signal.SIGCONT)
    app = subprocess.Popen([program, balancer([n["addr"] for n in (victim, *others)])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    processes.callback(app.kill)

    def expect(command, wanted):
        start = time.monotonic()
        print(command, file=app.stdin, flush=True)
        reply = app.stdout.readline().strip()
        print(f"{command:40} -> {reply}  ({time.monotonic() - start:.1f} s)", flush=True)
        need(reply == wanted, "the trial is void")

    expect(f"SET {key} new", "OK")
    stop(), print(victim["name"], "is", "killed" if control else "paused")
    expect(f"SET {key} paid", "OK")
    expect(f"SET {key} shipped", "OK")
    time.sleep(10)
    expect(f"GET {key}", "shipped")
    go_on(), print(victim["name"], "is back")
    time.sleep(4)
    last = until_answered(lambda: c.conn("eu-north").do(key, ("GET", key), options=("READ", "strong")), 20, "no read")[1][0]
    print(f"the last confirmed write was 'shipped'; a strong read gives '{last}'")
    sys.exit(last != "shipped")
