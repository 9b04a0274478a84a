"""One client sends a batch of SETRANGEs far into short strings (as for a sparse table), each in a transaction that deletes
the string again. They are expensive, so other users must not be refused for them, and the batch must only be slowed.

--control puts a SETRANGE of 140 KB first in each transaction, which makes it known to be expensive before the same work.
"""
from lib.dev import *
import binascii, collections

CONTROL, COUNT = "--control" in sys.argv, 1500
with cluster("--memory", "256MiB", "--shards", "3") as c:
    time.sleep(2)
    low, high, (host, port, *_) = c.conn("us-west").layout()[0]
    names = (f"us-west/{i}" for i in range(COUNT * 9))
    keys = ["t{%s}" % n for n in names if low <= binascii.crc_hqx(n.encode(), 0) % 16384 <= high][:COUNT]
    conn = Conn(f"{host}:{port}")
    conn.sock.settimeout(60)
    step = lambda key, offset: (4, "SETRANGE", key, offset, "x", 2, "DEL", key)
    with Neighbours(c) as neighbours:
        replies = conn.pipeline([("HS.DO", k, "RUN", *(step(k, 140_000) if CONTROL else ()), *step(k, 8_000_000)) for k in keys])
    errors = collections.Counter(r for r in replies if isinstance(r, Error))
    print(dict(errors))
    print(f"{errors.total()} of {COUNT} requests failed; {neighbours.figure}")
    sys.exit(bool(errors or [e for e in neighbours.errors if "under way in this shard" not in e]))  # see dear_pipeline_shuts_out_others.py
