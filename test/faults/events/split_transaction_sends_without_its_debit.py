"""A MULTI has a debit that fails, and a script with a send. Their keys have different tags, which happen to share a slot. There is no fault.
Either all of it must run, or none.  --control: the keys have one tag."""
from lib.real import *
import binascii

slot = lambda tag: binascii.crc_hqx(tag.encode(), 0) % 16384
order = "ann" if "--control" in sys.argv else next(t for i in range(10**6) if slot(t := f"o{i}") == slot("ann"))
with real(regions=("west", "east"), shards=2) as c:
    h = c.conn("west-1")
    h("SET", "balance:{ann}", "4.50")
    script = "redis.call('SET', KEYS[1], 'paid') return redis.call('HS.SEND', 'INCRBY', 'balance:{bob}', 300)"
    print("EXEC:", h.pipeline([("MULTI",), ("DECRBY", "balance:{ann}", 300), ("EVAL", script, 1, f"order:{{{order}}}"), ("EXEC",)])[-1])
    time.sleep(3)
    print("ann, bob:", balances := h("MGET", "balance:{ann}", "balance:{bob}"))
    sys.exit(balances != ["4.50", None])
