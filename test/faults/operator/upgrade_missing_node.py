"""One node does not come back from the upgrade. Status must name the way out that loses nothing: starting it, on an empty disk if need be."""
from lib.real import *

with real("84b0eaa") as c:
    c.writable("west-1")
    c.stop(*c.names())
    c.upgrade_folders(build(c.dir))
    c.start(*[n for n in c.names() if n != "east-3"])
    time.sleep(10)
    writable, status = c.writable("west-1"), c.run("west-1", "status")[1]
    figure = f"of 12 users a region, {writable} wrote; status has {len(status)} characters, and offers vouch {status.count('homestead vouch')} times"
    need(min(writable.values()) == 12 or re.search(r"(?i)\bempty\b|\bstart\b|\bbring\b", status), figure + ", but never says to start the node")
    print(figure)
