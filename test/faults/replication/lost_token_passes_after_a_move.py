"""protocol.md: after two regions have lost their data, a token that names lost writes "gets BADTOKEN in that shard".

America is cut off from Europe, confirms a session's writes, and loses all its disks. It is started empty and declared lost. The user
then visits Europe, where one request without a token draws the partition there. The session's token now passes: it reads the old balance,
and writes on top of it. With --control the partition does not move.
"""
from lib.dev import *

KEY, AMERICA = "balance:{us-west/ann}", ("us-west", "us-east")

with cluster("--port", "0", "--shards", "1") as c:
    conn, token = c.conn("us-west"), ""
    conn("SET", KEY, 100)
    time.sleep(1)
    for a in AMERICA:
        for b in "eu-west", "eu-north":
            c.fault("cut", a, b)
    for _ in range(40):
        token, (balance,) = until_answered(lambda: conn.do(KEY, ("DECR", KEY), options=("SESSION", token)), 10, "a write failed")
    c.fault("wipe", *AMERICA)
    c.fault("heal")
    c.fault("start", *AMERICA)

    def declare():
        for region in AMERICA:
            subprocess.run([c.binary, "declare-lost", region, "--addr", c.nodes(region)[0]["addr"]], capture_output=True)
        time.sleep(2)
        return [c.conn(region)("SET", "probe:{us-west/p}", 1) for region in AMERICA]

    until_answered(declare, 60, "the cluster did not recover")
    c.await_ready()
    europe = c.conn("eu-west")
    ask = lambda *command: europe.do(KEY, command, options=("SESSION", token))
    print(f"the session last saw {balance}; at first its read gives:", ask("GET", KEY))
    if "--control" not in sys.argv:
        until_answered(lambda: [europe("SET", "visit:{us-west/ann}", 1), time.sleep(1), europe.home(KEY)["lane"] == "eu-west" or Error()], 30, "no move")
    time.sleep(1)
    replies = [ask("GET", KEY), europe.do(KEY, ("GET", KEY), options=("SESSION", token, "READ", "strong")), ask("DECR", KEY)]
    print("later its read, strong read and write give:", [r if isinstance(r, Error) else r[1] for r in replies])
    sys.exit(not all(str(r).startswith(("BADTOKEN", "TRYAGAIN")) for r in replies))
