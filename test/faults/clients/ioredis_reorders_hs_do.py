"""ioredis's cluster client sends each HS.DO to a random node, so one key's requests that are not awaited one by one run in any order.
--control: the same commands without HS.DO. --standalone: with HS.DO, on the standalone client."""
from lib.dev import *

mode = sys.argv[1].lstrip("-") if sys.argv[1:] else "cluster"
need_node("ioredis")
with cluster("--memory", "128MiB") as c:
    leaders = lambda: {entry[2][1] for entry in c.conn("us-west").layout()}
    until_answered(lambda: len(leaders()) > 1 or Error(), 30, "one node leads every shard")
    port = c.nodes("us-west")[0]["addr"].split(":")[1]
    sys.exit(subprocess.run(["node", os.path.abspath(__file__)[:-2] + "js", port, mode]).returncode)
