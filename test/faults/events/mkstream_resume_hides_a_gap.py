"""A consumer's group is set up once. It creates that again at every start, with XGROUP CREATE key group 0 MKSTREAM RESUME. Its feed is dropped, so it gets NOGROUP, and starts again.
An order is written, and the feed is created again. The consumer must get that order, or GAP. There is no fault.
--control: it starts again only after the feed has been created."""
from lib.real import *

control, key = "--control" in sys.argv, "feed:{orders:0}"
with real(regions=("west", "east"), shards=2) as c:
    h = c.conn("west-1")
    h.sock.settimeout(60)
    create = lambda: need(h("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 1) == "OK", "the trial is void: no feed")
    start = lambda: print("XGROUP CREATE:", h("XGROUP", "CREATE", key, "billing", 0, "MKSTREAM", "RESUME"))
    read = lambda: h("XREADGROUP", "GROUP", "billing", "me", "BLOCK", 5000, "STREAMS", key, ">")
    create(), h("XGROUP", "CREATE", key, "billing", 0), start(), h("SET", "order:{ann}", 1)
    need("order:{ann}" in str(read()), "the trial is void: no change came")
    need(not isinstance(h("HS.FEED", "DROP", "orders"), Error), "the trial is void: no drop")
    print("after the drop:", read())
    if not control:
        start()
    h("SET", "order:{bob}", 1), create(), start(), h("SET", "order:{cy}", 1)
    print("the consumer's next read:", reply := str(read()))
    sys.exit("GAP" not in reply and "order:{bob}" not in reply)
