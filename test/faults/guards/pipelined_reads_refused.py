"""One client's pipeline must be slowed and never fail, if it reads its replies.

One client, alone on an idle cluster, sends 1,500 GETs of 1 MB values (a batch of over 32 KiB) and reads
the replies as fast as it can. It talks to a node that does not lead the shard. The control talks to the leader.
"""
from lib.real import *
import collections

KEYS, GETS = 20, 1500

with real(regions=("west", "east"), shards=1) as c:
    keys, conn = ["photo:{west/u%d}" % i for i in range(KEYS)], c.conn("west-1")
    conn.load((("SET", key, os.urandom(500_000).hex()) for key in keys), 1)
    time.sleep(3)
    leader = conn.layout()[0][2][1]
    node = next(n for n in c.regions["west"] if (c.port(n) == leader) == ("--control" in sys.argv))
    reader, seen = c.conn(node), collections.Counter()
    reader.sock.settimeout(60)
    reader.sock.sendall(b"".join(b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(k), k.encode()) for k in keys * (GETS // KEYS)))
    for _ in range(GETS):
        reply = reader._reply()
        seen[reply[:90] if isinstance(reply, Error) else "value"] += 1
    print(dict(seen))
    figure = f"{GETS - seen['value']} of a lone client's {GETS} pipelined GETs failed"
    need(seen["value"] == GETS, figure)
    print(figure)
