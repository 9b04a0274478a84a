"""limits.md: "Many libraries send the whole pipeline first; with those, keep its replies under 64 MiB."

Eight such clients each send one pipeline of small GETs, whose replies come to 51 MiB. While the node's buffers are full a
pipeline "is read more slowly". All must be answered. Another client reads a value of 100 kB meanwhile. The control
sends the same pipelines one after another.
"""
from lib.real import *
import collections

CLIENTS, GETS, KEY = 8, 500_000, b"cart:{west/user-0000000001}"
PIPELINE, REPLY_BYTES = b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(KEY), KEY) * GETS, 108 * GETS

with real(regions=("west", "east"), shards=1) as c:
    conn = c.conn("west-1")
    conn.load([("SET", KEY.decode(), "v" * 100), ("SET", "photo:{west/u2}", "p" * 100_000)])
    time.sleep(3)
    leader = conn.layout()[0][2][1]
    ends, bystander, other = collections.Counter(), collections.Counter(), Conn(f"127.0.0.1:{leader}")

    def client():
        began, got = time.monotonic(), 0
        try:
            with socket.create_connection(("127.0.0.1", leader), 100) as s:
                s.sendall(PIPELINE)
                while got < REPLY_BYTES and (data := s.recv(1 << 20)):
                    got += len(data)
            ends["answered" if got == REPLY_BYTES else "closed"] += 1
        except OSError as error:
            ends[f"{type(error).__name__} after {time.monotonic() - began:.0f} s"] += 1

    threads = [threading.Thread(target=client) for _ in range(CLIENTS)]
    for thread in threads:
        thread.start()
        if "--control" in sys.argv:
            thread.join()
    while any(thread.is_alive() for thread in threads):
        bystander[reply if isinstance(reply := other("GET", "photo:{west/u2}"), Error) else "answered"] += 1
        time.sleep(0.5)
    print("the other client:", dict(bystander))
    figure = f"of {CLIENTS} pipelines: {dict(ends)}"
    need(ends["answered"] == CLIENTS, figure)
    print(figure)
