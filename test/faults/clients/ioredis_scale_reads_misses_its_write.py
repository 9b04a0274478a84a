"""With no fault, an ioredis cluster client with scaleReads reads past the write that it sent just before, since the slot map now shows replicas.
--control leaves the option out."""
from lib.dev import *

PROGRAM = """
const client = new (require("ioredis").Cluster)([{ host: "127.0.0.1", port: +process.argv[1] }], { scaleReads: process.argv[2] });
(async () => {
  let wrong = 0;
  for (let i = 0; i < 30; i++) {
    const key = `cart:{us-west/u${i}}`;
    if ((await Promise.all([client.set(key, "tulips"), client.get(key)]))[1] === null) wrong++;
  }
  console.log(wrong, "of 30 GETs missed the SET before them");
  process.exit(wrong ? 1 : 0);
})();"""
need_node("ioredis")
with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    time.sleep(4)
    sys.exit(subprocess.run(["node", "-e", PROGRAM, c.nodes("us-west")[0]["addr"].split(":")[1], "master" if "--control" in sys.argv else "slave"]).returncode)
