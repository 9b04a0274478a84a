"""ioredis puts its keyPrefix only on the keys of commands in its own table. So DELIFEQ tests another key than SET wrote.
--valkey shows the same on Valkey. --control sets no prefix."""
from lib.valkey import *

PROGRAM = """(async () => {
  const client = new (require("ioredis"))({ port: +process.argv[1], keyPrefix: process.argv[2] }), key = "lock:{us-west/u42}";
  await client.set(key, "mine");
  const deleted = await client.call("DELIFEQ", key, "mine");
  console.log("DELIFEQ deleted", deleted);
  process.exit(deleted == 1 ? 0 : 1);
})();"""
isolate("-n")
need_node("ioredis")
with either_server() as port:
    until_answered(lambda: Conn(f"127.0.0.1:{port}")("SET", "any:{us-west/u42}", 0), 20, "the server takes no writes")
    sys.exit(subprocess.run(["node", "-e", PROGRAM, str(port), "" if "--control" in sys.argv else "shop:"]).returncode)
