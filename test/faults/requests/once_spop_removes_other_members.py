"""A shop hands out voucher codes from a set, each batch with HS.DO ... ONCE id RUN SPOP key 100.

Every code in a reply must have left the set, and no other. No fault is injected. --control leaves ONCE out.
"""
from lib.dev import *

CONTROL = "--control" in sys.argv
KEY, CODES, BATCH, CLIENTS, EACH = "vouchers:{us-west/shop}", 100_000, 100, 8, 60

with cluster("--memory", "256MiB") as c:
    conn = c.conn("us-west")
    codes = ["code-%06d" % i for i in range(CODES)]
    for at in range(0, CODES, 5000):
        until_answered(lambda: conn("SADD", KEY, *codes[at:at + 5000]), 30, "the load was refused")
    handed, errors = [], []

    def client(n):
        own = c.conn("us-west", n % 3)
        for i in range(EACH):
            reply = own.do(KEY, ("SPOP", KEY, BATCH), options=() if CONTROL else ("ONCE", f"batch-{n}-{i}"))
            if isinstance(reply, Error):
                errors.append(reply)
            else:
                handed.extend(reply[1][0])

    threads = [threading.Thread(target=client, args=(n,)) for n in range(CLIENTS)]
    [t.start() for t in threads], [t.join() for t in threads]
    need(all(e.startswith("TRYAGAIN") for e in errors), f"no verdict: {errors[:3]}")
    left = set(until_answered(lambda: conn("SMEMBERS", KEY), 30, "the set could not be read"))
    twice, stayed, lost = len(handed) - len(set(handed)), len(left & set(handed)), len(set(codes) - left - set(handed))
    print(f"of {len(handed)} codes handed out, {twice} went out twice and {stayed} are still in the set; {lost} others vanished; {len(errors)} errors")
    sys.exit(bool(twice or stayed or lost))
