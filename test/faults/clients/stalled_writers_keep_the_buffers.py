"""A connection that has written is never closed, as its client would send its pipeline again. But the replies that it does not take must not fill the node.
Here four clients each write once, ask for 200 MB, and stop reading, as a hung application does. Within 150 s another client must be able to read a large value.
--control has them write nothing, so that the node closes them."""
from lib.dev import *

KEY, VALUE = "photo:{us-west/u42}", "x" * 1_000_000
with cluster("--port", "0", "--memory", "128MiB") as c:
    addr = c.nodes("us-west")[0]["addr"]
    until_answered(lambda: Conn(addr)("SET", KEY, VALUE), 30, "the region takes no writes")
    hung = [Conn(addr) for _ in range(4)]
    for conn in hung:
        if "--control" not in sys.argv:
            conn("INCR", "visits:{us-west/u42}")
        conn.sock.sendall(f"GET {KEY}\r\n".encode() * 200)
    began = time.monotonic()
    time.sleep(5)
    until_answered(lambda: Conn(addr)("GET", KEY), 145, "another client's large reads are still refused")
    print(f"another client could read after {time.monotonic() - began:.0f} s")
