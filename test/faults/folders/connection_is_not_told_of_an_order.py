"""Clients keep their connections to a gateway, while every node goes back to a copy and the later folders are declared lost.
Each had written "new", so each must get BADTOKEN before it reads "old".

By default they keep retrying an MGET of twelve users meanwhile, as applications do. With --blpop they are idle, and their
first request after the order is a BLPOP that times out. With --control they are idle, and just send the MGET afterwards."""
from lib.folders import *
import random

keys = [f"balance{{{r}/u{i}}}" for r in ("west", "east") for i in range(6)]
retrying = not {"--control", "--blpop"} & set(sys.argv)


def client(conn, replies):
    mine = random.sample(keys, len(keys))
    if not retrying:
        recovered.wait()
    if "--blpop" in sys.argv and "--control" not in sys.argv:
        replies.append(conn("BLPOP", "jobs{west/u0}", 1))
    while not replies or not isinstance(replies[-1], list):
        replies.append(conn("MGET", *mine))
        time.sleep(0.05)


with site(lambda c: c.gateways.update(west=["west-gateway"]), regions=("west", "east"), shards=6) as c:
    need(c.ready("west-gateway"), "the trial is void: the gateway is not ready")
    c.conn("west-1").load(("SET", k, "old") for k in keys)
    c.stop(*c.names())
    copies = {n: c.new_disk(n, c.disk[n]) for n in c.names()}
    c.start(*c.names())
    need(c.healthy("west-1", 60), "the trial is void: no restart")
    seen, recovered = {c.conn("west-gateway"): [] for _ in range(20)}, threading.Event()
    for conn in seen:
        conn.load(("SET", k, "new") for k in keys)
    c.stop(*c.names())
    c.disk.update(copies)
    c.start(*c.names())
    threads = [threading.Thread(target=client, args=pair, daemon=True) for pair in seen.items()]
    for t in threads:
        t.start(), time.sleep(0.09)
    need(c.confirm_move("west-1"), "the trial is void: the cluster is not healthy")
    recovered.set()
    for t in threads:
        t.join(20)
    untold = [r for r in seen.values() if isinstance(r[-1], list) and "old" in r[-1] and "BADTOKEN" not in str(r)]
    need(not untold, f"{len(untold)} of {len(seen)} connections wrote 'new', and read 'old' with no BADTOKEN, such as {untold and untold[0][-2:]}")
