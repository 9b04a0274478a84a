"""A user is erased, comes back, and is erased again. A backup is then made, and restored into a new cluster.
There a repeat of a ONCE id from before the second erasure must get ERASED. With --control there is no first erasure of this user."""
from lib.operator_kit import *

with real(regions=("west", "east"), shards=1) as c:
    urls, key = [folder_bucket(f"{c.dir}/backups{i}") for i in range(5)], "address:{ann}"
    request = lambda cluster: cluster.conn("west-1").do(key, ("INCR", "orders:{ann}"), ("GET", key), options=("ONCE", "order-1"))
    c.conn("west-1").load((("SET", f"order:{{u{i}}}", os.urandom(4000).hex()) for i in range(2500)), 100)
    ask(c, "west-1", "HS.ERASE", "{carl}" if control else "{ann}")
    purged = lambda: all("erased data has left" in open(f"{c.dir}/{n}.log").read() for n in c.names())
    need(c.wait(purged, 90), "the trial is void: no purge")
    ask(c, "west-1", "SET", key, "12 Secret Lane")
    print("the order:", request(c)[1])
    print("HS.ERASE:", ask(c, "west-1", "HS.ERASE", "{ann}"))
    print("its repeat:", request(c))
    # The copy must be taken between the erasure's checkpoint and its purge. That is some seconds here, and hours on a large node.
    for i in range(5):
        time.sleep(5)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", urls[i])[0] == 0, "the trial is void: no backup")
    c.close()
    revived = 0
    for i in range(5):
        with real(regions=("west", "east"), shards=1, port=14400) as new:
            need(new.run("west-1", "restore", "--from", urls[i])[0] == 0, "the trial is void: no restore")
            reply = request(new)
            print(f"its repeat after a restore of backup {i}:", reply if isinstance(reply, Error) else reply[1])
            revived += not str(reply).startswith("ERASED")
    need(not revived, "an erased user's value is served again")
