"""node-redis's cluster client takes longer to route a command that it may have to split, such as DEL, than the write behind it. So it sends them
in the other order, and the DEL erases that write. No fault is needed. --valkey shows the same on Valkey. --control awaits the DEL."""
from lib.valkey import *

PROGRAM = """(async () => {
  const client = require("redis").createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${process.argv[1]}` }] }), key = "cart:{us-west/u42}";
  await client.connect();
  const deleted = client.del(key);
  if (process.argv[2] == "awaited") await deleted;
  await Promise.all([deleted, client.hSet(key, "kettle", "1")]);
  const kettles = await client.hGet(key, "kettle");
  console.log("kettles:", kettles);
  process.exit(kettles == "1" ? 0 : 1);
})();"""
isolate("-n")
need_node("redis")
with either_server() as port:
    sys.exit(subprocess.run(["node", "-e", PROGRAM, str(port), "awaited" if "--control" in sys.argv else "at once"]).returncode)
