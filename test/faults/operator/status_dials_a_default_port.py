"""After a dead node is replaced and left out of the description, status must not dial Redis's default port for it. Needs root."""
from lib.real import *

isolate("-n")  # so that the stray dial reaches nobody
with real(tls=True) as c:
    c.power_off("west-1", sig=signal.SIGKILL)
    c.regions["west"] = ["west-2", "west-3", "west-4"]
    c.init()
    c.start("west-4")
    time.sleep(2)
    need(c.run("west-2", "nodes", "replace", "west-1", "west-4")[0] == 0, "the trial is void: replace failed")
    lines = [line for line in c.run("west-4", "status")[1].splitlines() if line.startswith("west-1")]
    need(":6379" not in " ".join(lines), f"status says: {lines}")
    print(lines)
