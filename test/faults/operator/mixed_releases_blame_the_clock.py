"""One node of a v0.2.0 cluster is upgraded, as that release's manual says. Status must name the releases as the cause."""
from lib.real import *

with real("84b0eaa") as c:
    c.stop("west-1")
    c.binary = build(c.dir)
    c.start("west-1")
    time.sleep(5)
    lines = [line for line in c.run("west-2", "status")[1].splitlines() if line.startswith("west-1:")]
    need(re.search("release|version|upgrade|v0\\.2", " ".join(lines)), f"status says only: {lines}")
    print(lines)
