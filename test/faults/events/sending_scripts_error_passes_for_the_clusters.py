"""A script with a send fails with an error of its own, whose code is one of Homestead's. That undoes its whole transaction, so
scripts.md promises ERR before it. There is no fault.  --control: the send stands beside the script, in the MULTI."""
from lib.real import *

control, wrong = "--control" in sys.argv, 0
with real(regions=("west", "east"), shards=2) as c:
    h = c.conn("west-1")
    send = ("HS.SEND", "INCR", "balance:{bob}")
    script = ("" if control else f"redis.call{send} ") + "return redis.error_reply(ARGV[1])"
    for text in "UNKNOWN product", "TRYAGAIN tomorrow", "ERASED cart", "LOADING bay is full":
        reply = h.pipeline([("MULTI",), ("INCR", "orders:{ann}"), *[send] * control, ("EVAL", script, 1, "cart:{ann}", text), ("EXEC",)])[-1]
        print("EXEC:", reply, "| orders:", h("GET", "orders:{ann}"))
        wrong += "ERR " + text not in str(reply)
    sys.exit(wrong > 0)
