"""One region of four is destroyed under writes, and removed. A second then dies, and its users can write within 3 s.
With --control the first is not removed, and they cannot."""
from lib.real import *

with real(regions=("west", "east", "eu", "north")) as c:
    users = [f"n{{{r}/u{i}}}" for r in c.regions for i in range(30)]
    time.sleep(4)
    need(c.conn("north-1").pipeline([("INCR", u) for u in users[90:]]) == [1] * 30, "north took no writes")
    c.power_off(*c.regions["north"], sig=signal.SIGKILL)
    for name in c.regions["north"]:
        shutil.rmtree(c.data(name))
    if "--control" not in sys.argv:
        began = time.monotonic()
        failed, said = c.run("west-1", "regions", "remove", "north")
        print(f"{said}after {time.monotonic() - began:.1f} s")
        need(not failed and c.healthy("west-1"), "the cluster is not healthy without north")
        failed, said = c.run("west-1", "regions", "remove", "eu")
        need(failed and "fewer than 3" in said, said)

    c.stop(*c.regions["east"], sig=signal.SIGKILL)
    took = c.wait(lambda: c.writable("west-1")["east"] == 12, 10)
    print("seconds until east's users could write:", took)
    need(took and took < 3, "east was not taken over in time")
    need(c.wait(lambda: c.writable("west-1")["north"] == 12, 3), "north's tags do not work")
    need(c.conn("eu-1").pipeline([("INCR", u) for u in users[90:]]) == [2] * 30, "north's last writes are lost")
