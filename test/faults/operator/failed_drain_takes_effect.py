"""An order must say what is so. `homestead drain` is given while two of a region's three nodes are down, so that no cell can take it. It fails, and
says that no shard is known to have taken it. But the directory has it, so the region is drained when the nodes return, and stays so.
--control gives the order before the nodes go."""
from lib.real import *

with real() as c:
    down = c.regions["west"][1:]
    owners = lambda: json.JSONDecoder().raw_decode(c.run("east-1", "status", "--json")[1])[0]["lanes"][0]["owners"]
    c.writable("west-1")
    if "--control" in sys.argv:
        code, said = c.run("west-1", "drain")
    c.stop(*down, sig=signal.SIGKILL)
    need(c.wait(lambda: "west" not in owners(), 30), "the lanes were not taken over")
    if "--control" not in sys.argv:
        code, said = c.run("west-1", "drain")
    print(f"drain exited with {code}: {said.strip()}")
    c.start(*down)
    need(c.healthy("east-1", 60), "the region did not return")
    drained = not c.wait(lambda: "west" in owners(), 15)
    print("after its return, the region is", "drained" if drained else "not drained")
    need(drained == (code == 0) or code != 0 and "may yet" in said, "the order did not say what is so")
    need(c.wait(lambda: c.run("west-1", "undrain")[0] == 0, 30) and c.wait(lambda: "west" in owners(), 40), "undrain did not bring the lanes back")
