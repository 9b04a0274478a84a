"""`nodes add` returns when the moves are over. One active node is being restarted meanwhile, and is away for 15 s.
The command may wait or fail, but must not succeed before the new node has its share. --control: no node is away."""
from lib.real import *

with real() as c:
    c.writable("west-1")
    c.regions["west"].append("west-4")
    c.init()
    c.start("west-4")
    back = threading.Timer(15, lambda: c.start("west-3"))
    if "--control" not in sys.argv:
        c.stop("west-3")
        back.start()
    time.sleep(2)
    (code, said), ms = timed_ms(lambda: c.run("west-1", "nodes", "add", "west-4"))
    held = next(n["replicas"] for n in json.loads(c.run("west-1", "nodes", "--json")[1])["nodes"] if n["name"] == "west-4")
    back.cancel()
    figure = f"nodes add exited {code} after {ms / 1000:.0f} s, when west-4 had {held} replicas"
    need(code != 0 or held >= 4, figure)
    print(figure)
