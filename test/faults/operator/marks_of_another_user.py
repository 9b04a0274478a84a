"""A node that was tried once as root must start as the service's user, after a chown of all that the manual names. Needs root."""
from lib.real import *

with real() as c:
    c.stop("west-1")
    config = f"{c.dir}/homestead-config/west-1"
    subprocess.run(["chown", "-R", "65534", c.data("west-1"), config], check=True)
    subprocess.run(["chmod", "a+x", c.dir, f"{c.dir}/data", f"{c.dir}/homestead-config"], check=True)
    node = subprocess.Popen([c.binary, "node", "--config", f"{config}/homestead.toml"], user=65534, stderr=subprocess.PIPE, text=True)
    ready = c.ready("west-1", 8)
    earlier, c.procs["west-1"] = c.procs["west-1"], node
    c.stop("west-1")
    need(ready, node.stderr.read()[-300:])
    print("it started")
