"""A connection that the node has stopped reading must not be dropped for being slow to send: "Nothing fails."

A client on a link of 1 MB/s asks a node that does not lead the shard for 110 values of 1 MB, and a moment later sends a
SET of 100 kB in one piece. It reads all the while. The control's SET is of 10 bytes.
"""
from lib.real import *

GETS, RATE, SLOW_SECONDS = 110, 1e6, 36
VALUE = b"v" * (10 if "--control" in sys.argv else 100_000)

with real(regions=("west", "east"), shards=1) as c:
    conn = c.conn("west-1")
    conn.load([("SET", "photo:{west/u1}", "p" * 1_000_000)])
    time.sleep(3)
    leader = conn.layout()[0][2][1]
    client = c.conn(next(n for n in c.regions["west"] if c.port(n) != leader))
    client.sock.sendall(b"GET photo:{west/u1}\r\n" * GETS)
    time.sleep(2)
    client.sock.sendall(b"*3\r\n$3\r\nSET\r\n$14\r\nnote:{west/u1}\r\n$%d\r\n%s\r\n" % (len(VALUE), VALUE))
    began = time.monotonic()
    for i in range(GETS):
        need(not isinstance(reply := client._reply(), Error), f"the trial is void: {reply[:100]}")
        time.sleep(max(0, min(i * 1e6 / RATE, SLOW_SECONDS) - (time.monotonic() - began)))
    figure = f"the SET got: {(reply := client._reply())}"
    need(reply == "OK", figure)
    print(figure)
