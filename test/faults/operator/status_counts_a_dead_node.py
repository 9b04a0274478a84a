"""Status exits 0 only if every node is ready.
A node is gone for good. Its successor gets a new name, as the manual advises, and the old machine's address.
Until `nodes replace`, it is on standby, and every cell of the region is one replica short. --control: it gets another address."""
from lib.real import *

with real() as c:
    c.writable("west-1")
    c.power_off("west-3", sig=signal.SIGKILL)
    shutil.rmtree(c.data("west-3"))
    c.regions["west"][2] = "west-4"
    if "--control" not in sys.argv:
        c.ports["west-4"] = c.port("west-3")
    c.init()
    c.start("west-4")
    time.sleep(10)
    code, status = c.run("west-1", "status")
    print(status + c.run("west-1", "nodes")[1])
    west = json.JSONDecoder().raw_decode(c.run("west-1", "status", "--json")[1])[0]["regions"][0]["nodes"]
    dead = next(n for n in west if n["name"] == "west-3")
    figure = f"west-3 is dead and west has {sum(n['replicas'] for n in west)} of its {3 * c.shards} replicas; status exits {code}, and says ready={dead['ready']} of west-3"
    need(code != 0 and not dead["ready"], figure)
    print(figure)
