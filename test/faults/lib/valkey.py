"""Runs one case against Homestead or, with --valkey, against a Valkey cluster of one node as the control."""
from lib.real import *


@contextlib.contextmanager
def either_server():
    """Yields the port of a node. The script must have a network of its own."""
    if "--valkey" not in sys.argv:
        with cluster("--port", "0", "--memory", "128MiB") as c:
            yield int(c.nodes("us-west")[0]["addr"].split(":")[1])
        return
    with tempfile.TemporaryDirectory() as folder:
        server = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "7000", "--bind", "127.0.0.1", "--cluster-enabled", "yes",
                                   "--cluster-announce-ip", "127.0.0.1", "--save", ""], cwd=folder, stdout=subprocess.DEVNULL)
        try:
            until_answered(lambda: Conn("127.0.0.1:7000")("CLUSTER", "ADDSLOTSRANGE", 0, 16383), 10, "Valkey did not start")
            until_answered(lambda: Conn("127.0.0.1:7000")("GET", "any"), 10, "Valkey does not serve")
            yield 7000
        finally:
            server.kill()
            server.wait()
