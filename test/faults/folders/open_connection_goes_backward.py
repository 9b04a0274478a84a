"""A client keeps its connection to a gateway, while every node goes back to a copy and the later folders are declared lost.
The connection is a session, so it must get BADTOKEN before any older value. With --control the nodes only restart."""
from lib.folders import *

with site(lambda c: c.gateways.update(west=["west-gateway"]), regions=("west", "east"), shards=1) as c:
    need(c.ready("west-gateway"), "the trial is void: the gateway is not ready")
    c.conn("west-1").load([("SET", "balance", "old")])
    c.stop(*c.names())
    copies = {n: c.new_disk(n, c.disk[n]) for n in c.names()}
    c.start(*c.names())
    conn = c.conn("west-gateway")
    need(c.wait(lambda: conn("SET", "balance", "new") == "OK", 40), "the trial is void: no restart")
    c.stop(*c.names())
    if "--control" not in sys.argv:
        c.disk.update(copies)
    c.start(*c.names())
    need(c.confirm_move("west-1"), "the trial is void: the cluster is not healthy")
    replies = []
    c.wait(lambda: replies.append(conn("GET", "balance")) or not isinstance(replies[-1], Error), 20)
    say(replies)
    told = sum(str(r).startswith("BADTOKEN") for r in replies)
    need((replies[-1], told) in (("new", 0), ("old", 1)), f"the connection wrote 'new', and then read {replies}")
