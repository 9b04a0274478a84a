"""An order that does nothing must not print OK, and a declare-lost that takes effect must be logged by the region that took it."""
from lib.real import *

with real() as c:
    wrong = []
    def idle(why, at, *order):
        if c.run(at, *order) == (0, "OK\n"):
            wrong.append(f"`{' '.join(order)}` said OK {why}")
    idle("for a region that answers", "west-1", "declare-lost", "east")
    idle("for a node that answers", "west-1", "declare-lost", "west-2")
    c.power_off(*c.regions["west"], sig=signal.SIGKILL)
    time.sleep(3)
    c.power_off(*c.regions["east"])
    c.start(*c.regions["east"])
    time.sleep(5)
    idle("in a region that was not waiting", "eu-1", "vouch")
    need(c.writable("eu-1")["east"] == 0, "the trial is void: east did not wait")
    sizes = {n: os.path.getsize(f"{c.dir}/{n}.log") for n in c.regions["east"]}
    c.run("east-1", "declare-lost", "west")
    need(c.wait(lambda: c.writable("eu-1")["east"] == 12, 20), "declare-lost did not end the wait")
    if not any(re.search("declar|operator|lost", open(f"{c.dir}/{n}.log").read()[size:]) for n, size in sizes.items()):
        wrong.append("no log in east records the declare-lost")
    need(not wrong, "; ".join(wrong))
    print("idle orders say so, and the real one was logged")
