"""ioredis has no keyPrefix. It takes the lock lock:points:{v}, and then sends a first credit to points:{v}, guarded by that lock. That must run.
There is no fault. --control first reads an unrelated key."""
from lib.real import *
JS = r'''
const Redis = require("ioredis"), [port, control] = JSON.parse(process.argv[1]), c = new Redis(port), key = "points:{west/v}";
(async () => {
  if (control) await c.get("other");
  await c.set("lock:" + key, "t", "NX");
  console.log(await c.multi().fcall("hs.require", 1, "lock:" + key, "IS", "t").fcall("hs.send", 1, key, "INCRBY", 5).exec().catch(e => (process.exitCode = 1, e.message)));
  process.exit();
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    c.writable("west-1")
    sys.exit(subprocess.run(["node", "-e", JS, json.dumps([c.port("west-1"), "--control" in sys.argv])], timeout=20).returncode)
