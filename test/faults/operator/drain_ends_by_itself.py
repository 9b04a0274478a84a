"""A region "stays drained until homestead undrain". It is drained for maintenance, in which its disks are replaced.
--control: its nodes are only rebooted."""
from lib.real import *

with real() as c:
    west = c.regions["west"]
    owners = lambda: json.JSONDecoder().raw_decode(c.run("east-1", "status", "--json")[1])[0]["lanes"][0]["owners"]
    c.writable("west-1")
    need(c.run("west-1", "drain")[0] == 0 and c.wait(lambda: "west" not in owners(), 30), "the region was not drained")
    c.power_off(*west)
    for n in [] if "--control" in sys.argv else west:
        shutil.rmtree(c.data(n))
    c.start(*west)
    need(c.healthy("east-1"), "the region did not return")
    time.sleep(15)
    figure = f"with no undrain, west owns {owners().get('west', 0)} of its {c.shards} lanes"
    need("west" not in owners(), figure)
    print(figure)
