"""The links of eu-north are slow for 20 s, while one send of 255 kB is on its way there. They recover, it arrives, and all is quiet for 10 s.
Then, on sound and idle links, 1,000 buyers in eu-west each pay a seller in eu-north, by a send of 4 kB: a credit with its invoice. All must arrive.
--control: the links are slow as well, but the large send is made once they have recovered."""
from lib.dev import *

PAY = "redis.call('INCRBY', KEYS[1], 5) redis.call('SET', KEYS[2], ARGV[1])"
N, control = 1000, "--control" in sys.argv
with cluster("--memory", "256MiB", "--shards", "1") as c:
    k, north = c.conn("eu-west"), c.conn("eu-north")
    k("HS.CLIENT", "NOMOVE", "ON")
    data = noise(255_000)
    photo = lambda: until_answered(lambda: k.do("{eu-west/ann}", ("HS.SEND", "SET", "photo:{eu-north/bob}", data)), 30, "the trial is void")
    for other in set(REGIONS) - {"eu-north"}:
        c.fault("cap", "eu-north", other, "100KB")
    control or photo()
    time.sleep(20)
    c.fault("heal")
    control and photo()
    until_answered(lambda: k("EXISTS", "photo:{eu-north/bob}") or Error(), 60, "the trial is void: no photo")
    c.await_ready(60), time.sleep(10)
    began = time.monotonic()
    for first in range(0, N, 50):
        orders = [("HS.DO", f"{{eu-west/{i}}}", "ONCE", "order", "RUN", 3, "DECRBY", f"balance:{{eu-west/{i}}}", 5,
                   7, "HS.SEND", "EVAL", PAY, 2, f"balance:{{eu-north/{i}}}", f"invoice:{{eu-north/{i}}}", noise(4100)) for i in range(first, first + 50)]
        until_answered(lambda: next((print(r) or r for r in k.pipeline(orders) if isinstance(r, Error)), "OK"), 30, "the trial is void")
    while True:
        time.sleep(5)
        paid, failed = north("MGET", *(f"balance:{{eu-north/{i}}}" for i in range(N))).count("5"), k("XLEN", "homestead:send-errors")
        print(f"after {time.monotonic() - began:.0f} s: {paid} of {N} sellers are paid, and {failed} sends have failed", flush=True)
        if paid + failed >= N or time.monotonic() - began > 120:
            break
    for _, fields in k("XRANGE", "homestead:send-errors", "-", "+", "COUNT", 1):
        print("one failure:", k("XRANGE", fields[-1], "-", "+")[0][1][:8])
    sys.exit(paid != N)
