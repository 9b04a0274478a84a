"""The name servers stop answering. Then every node loses power and starts again, and the gateway restarts. No address has changed,
so all users must be able to write through the gateway within 20 s. Needs root. --control: the name servers answer.
--nodes: the gateway keeps running."""
from lib.resolver import *


def serves(c):
    with contextlib.suppress(OSError):
        return set(c.writable("door").values()) == {12}


use_names()
with real(shards=3, tls=True) as c:
    c.gateways = {"east": ["door"]}
    c.init()
    c.start("door")
    need(c.wait(lambda: serves(c), 20), "the trial is void: no writes from the start")
    time.sleep(2)
    silent.update(() if "--control" in sys.argv else SERVERS)
    restarted = c.names() + ([] if "--nodes" in sys.argv else ["door"])
    c.power_off(*restarted, sig=signal.SIGKILL)
    c.start(*restarted)
    took = c.wait(lambda: serves(c), 40)
    figure = f"all could write {took} s after the restart" if took else "40 s after the restart, the gateway did not serve"
    need(took and took < 20, figure)
    print(figure)
