"""A buyer sends a seller a script that takes an item from stock and sends a receipt back. The item is sold out, so the script fails.
A second later another buyer sends a plain payment. The failure should be recorded at once, and the payment go on. But both take ten
seconds, in each of three rounds. With --control the script has no HS.SEND of its own.
With --early its error begins with the word EARLY, and the seller's payments stop for good."""
from lib.real import *

error = "EARLY the sale has not begun" if "--early" in sys.argv else "SOLDOUT none is left"
SCRIPT = f"if redis.call('DECR', KEYS[1]) < 0 then return redis.error_reply('{error}') end "
SCRIPT += "" if "--control" in sys.argv else "redis.call('HS.SEND', 'INCR', ARGV[1])"
with real(regions=("west", "east"), shards=1) as c:
    k = c.conn("west-1")
    pay = lambda who, *send: until_answered(lambda: k.do(f"{{{who}}}", ("DECRBY", f"balance:{{{who}}}", 1), ("HS.SEND", *send), options=("ONCE", "1")), 30, "the trial is void")
    pay("first", "INCR", "balance:{seller}")
    need(c.wait(lambda: k("GET", "balance:{seller}") == "1", 30), "the trial is void: no send arrives")
    waits = []
    for i in range(3):
        pay(f"late{i}", "EVAL", SCRIPT, 1, "stock:{seller}", f"receipts:{{late{i}}}")
        time.sleep(1)
        pay(f"buyer{i}", "INCR", "balance:{seller}")
        waits.append(c.wait(lambda: k("GET", "balance:{seller}") == str(i + 2) and k("XLEN", "homestead:send-errors") == i + 1, 80))
        need(waits[-1], f"after 80 s the seller has {k('GET', 'balance:{seller}')} of {i + 2} payments, and {k('XLEN', 'homestead:send-errors')} failures are recorded")
    print("seconds that each payment took:", waits)
    sys.exit(min(waits) > 5)
