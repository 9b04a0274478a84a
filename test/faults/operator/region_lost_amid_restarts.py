"""West loses its folders, and the other regions' nodes restart one at a time before it returns. That needs no order.
With --together they all restart at once, and with --power they reboot at once. Status must then name one order, which is enough."""
from lib.real import *

with real() as c:
    west, east, eu = c.regions.values()
    keys, together = [f"balance:{{{region}/u{i}}}" for region in c.regions for i in range(100)], len(sys.argv) > 1
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.power_off(*west, sig=signal.SIGKILL)
    for n in west:
        shutil.rmtree(c.data(n))
    for names in [east + eu] if together else [[n] for n in east + eu]:
        (c.stop if "--together" in sys.argv else c.power_off)(*names)
        c.start(*names)
        c.ready(names[0], 5)
    c.start(*west)
    if together:
        need(not c.healthy("west-1", 10), "the cluster went on without an order")
        status = c.run("east-1", "status")[1]
        print(status)
        orders = set(re.findall(r"homestead (.+?) --addr", status))
        need(orders == {"declare-lost west"}, f"status names these orders: {sorted(orders)}")
        print(c.run("west-1", "declare-lost", "west")[1])
    need(c.healthy("west-1"), c.run("east-1", "status")[1])
    need(c.conn("west-1").pipeline([("GET", k) for k in keys]) == ["800"] * len(keys), "confirmed writes cannot be read")
