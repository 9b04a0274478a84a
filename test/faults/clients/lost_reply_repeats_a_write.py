"""A connection breaks in place of delivering the reply to one INCR, as when its node dies. redis-py, on its defaults, sends the INCR again, and reports
no error. --valkey shows the same on Valkey. --control breaks nothing. Needs redis-py."""
from lib.valkey import *
import redis


def relay(listener, port):
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and (data != b":1\r\n" or "--control" in sys.argv):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (client, node), (node, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()


isolate("-n")
with either_server() as port:
    until_answered(lambda: Conn(f"127.0.0.1:{port}")("SET", "count:{us-west/u42}", 0), 20, "the server takes no writes")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(listener, port), daemon=True).start()
    print("one INCR gave", count := redis.Redis(port=listener.getsockname()[1]).incr("count:{us-west/u42}"))
    sys.exit(count != 1)
