"""One bit flips in one node's `identity` file, and the node is restarted whenever it exits. It must come back by itself,
as it does if that file is unreadable, empty or missing, since the labels in `store` and `log` say the same with a checksum.

  --zeros    the file reads as zeros instead
  --control  the same bit flips in the log's label"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=3) as c:
    c.conn("west-1").load(("SET", f"k{{west/u{i}}}", i) for i in range(500))
    c.stop("west-3")
    path = glob.glob(c.data("west-3") + ("/log/label-*" if "--control" in sys.argv else "/identity"))[0]
    with open(path, "r+b") as f:
        text = bytearray(f.read())
        text[3] ^= 1
        f.seek(0)
        f.write(bytes(len(text)) if "--zeros" in sys.argv else text)
    for _ in range(4):
        c.start("west-3")
        if not c.wait(lambda: c.procs["west-3"].poll() is not None, 4):
            break
    need(c.procs["west-3"].poll() is None, "the node exits at every start: " + open(f"{c.dir}/west-3.log").readlines()[-1])
    need(c.healthy("west-1"), c.run("west-1", "status")[1])
    print("the node came back")
