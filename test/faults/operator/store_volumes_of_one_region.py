"""Store_volumes_put_back.py's cause, with only one region's volumes missing, and only for six seconds in which nothing is served.
Writes are confirmed by west and east while eu is down. East is then lost for good. West starts once without its `store` volumes,
is stopped, and gets them back. Only then does east start, empty, and its folders are declared lost.
--control: the volumes are never missing."""
from lib.real import *

with real(shards=2) as c:
    west, east, eu = c.regions.values()
    conn, keys = c.conn("west-1"), [f"balance:{{west/u{i}}}" for i in range(100)]
    conn.load((("SET", f"old{i % 50}:{{west/u{i % 50}}}", os.urandom(25_000).hex()) for i in range(3000)), batch=10)  # so the log no longer begins at its first entry
    time.sleep(3)
    c.stop(*eu)
    time.sleep(2)
    conn.load(("SET", k, 800) for k in keys)
    c.power_off(*east, sig=signal.SIGKILL)
    for n in east:
        shutil.rmtree(c.data(n))
    c.stop(*west)

    missing = [] if "--control" in sys.argv else [c.data(n) + "/store" for n in west]
    for store in missing:
        os.rename(store, store + ".volume")
        os.mkdir(store)
    c.start(*eu, *west)
    time.sleep(6)
    c.stop(*west)
    for store in missing:
        shutil.rmtree(store)
        os.rename(store + ".volume", store)
    c.start(*west)
    time.sleep(3)
    c.start(*east)

    healthy = c.wait(lambda: c.give_up_folders("west-1", east) or c.healthy("west-1", 1), 40)
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure = f"with every volume back, status is {'healthy' if healthy else 'not healthy'}, and {got.count(None)} of {len(keys)} confirmed balances read as absent"
    need(healthy and got.count("800") == len(keys), figure)
    print(figure)
