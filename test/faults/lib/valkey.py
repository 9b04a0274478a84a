"""Runs one case against Homestead or, with --valkey, against a Valkey cluster of one node as the control."""
from lib.real import *
from concurrent.futures import ThreadPoolExecutor


class Valkey:
    """One server. The script must have a network of its own."""

    def __init__(self, folder, options, port):
        self.folder, self.options, self.port = folder, options, port
        self.start()

    def start(self):
        self.process = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", str(self.port), "--bind", "127.0.0.1", "--save", "",
                                         *self.options], cwd=self.folder, stdout=subprocess.DEVNULL)
        self.ask("PING")

    def ask(self, *words):
        return until_answered(lambda: Conn(f"127.0.0.1:{self.port}")(*words), 10, f"Valkey does not answer {words}")

    def restart(self):
        self.process.terminate()
        self.process.wait()
        self.start()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def valkey(*options, port=7000):
    with tempfile.TemporaryDirectory() as folder:
        server = Valkey(folder, options, port)
        try:
            yield server
        finally:
            server.process.kill()
            server.process.wait()


class Replicated:
    """A primary for all slots, on the first port, and two replicas."""
    ports = (14191, 14192, 14193)

    def __init__(self, folder):
        self.folder, self.servers = folder, {}

    def ask(self, port, *words):
        return Conn(f"127.0.0.1:{port}")(*words)

    def start(self, port):
        os.makedirs(folder := f"{self.folder}/{port}", exist_ok=True)
        self.servers[port] = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", str(port), "--cluster-enabled", "yes",
                                               "--appendonly", "yes", "--repl-diskless-sync-delay", "0"], cwd=folder, stdout=subprocess.DEVNULL)
        time.sleep(3)


@contextlib.contextmanager
def replicated_valkey():
    with tempfile.TemporaryDirectory() as folder:
        v = Replicated(folder)
        try:
            for port in v.ports:
                v.start(port)
                v.ask(port, "CLUSTER", "MEET", "127.0.0.1", v.ports[0])
            v.ask(v.ports[0], "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
            time.sleep(3)
            for port in v.ports[1:]:
                v.ask(port, "CLUSTER", "REPLICATE", v.ask(v.ports[0], "CLUSTER", "MYID"))
            time.sleep(3)
            yield v
        finally:
            for server in v.servers.values():
                server.kill()
                server.wait()


@contextlib.contextmanager
def either_server():
    """Yields the port of a node. The script must have a network of its own."""
    if "--valkey" not in sys.argv:
        with cluster("--port", "0", "--memory", "128MiB") as c:
            yield int(c.nodes("us-west")[0]["addr"].split(":")[1])
        return
    with valkey("--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1") as server:
        server.ask("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        server.ask("GET", "any")
        yield server.port


def relay(port, through, delay=0):
    """Returns a port that leads to another. All data goes through a function, which ends its connection by returning none.
    It then takes so many seconds each way."""
    def deliver(sink, data, due):
        time.sleep(max(0, due - time.monotonic()))
        sink.sendall(data)

    def pump(source, sink):
        with contextlib.suppress(OSError):
            with ThreadPoolExecutor(1) as line:
                while data := through(source.recv(65536)):
                    line.submit(deliver, sink, data, time.monotonic() + delay) if delay else sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in (client, server), (server, client):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]
