"""/readyz is 200 only when a node's replicas are full members.
A node that was added after the founding is emptied and started, as the manual advises for a doubtful disk, and /readyz is polled without pause.
It must not say 200 and then, for want of its data, 503. --control: the same is done to one of the first nodes."""
from lib.real import *

with real() as c:
    c.regions["west"].append("west-4")
    c.init()
    c.start("west-4")
    need(c.run("west-1", "nodes", "add", "west-4")[0] == 0, "the node was not added")
    c.conn("west-1").load(("SET", f"order:{{west/u{i}}}", os.urandom(500).hex()) for i in range(10000))
    name, early, rounds = "west-2" if "--control" in sys.argv else "west-4", 0, 12
    for _ in range(rounds):
        c.stop(name)
        shutil.rmtree(c.data(name))
        c.start(name)
        said, end = "", time.monotonic() + 1.5
        while time.monotonic() < end:
            answer = c.http(name, "/readyz")
            said += "R" if " 200 " in answer[:15] else "L" if re.search("cell's (log|other members|data)", answer) else ""
        early += said.startswith("R") and "L" in said
        need(c.healthy("west-1"), "the node did not come back")
    figure = f"in {early} of {rounds} starts on an empty folder, {name} said ready before it had any of its replicas"
    need(not early, figure)
    print(figure)
