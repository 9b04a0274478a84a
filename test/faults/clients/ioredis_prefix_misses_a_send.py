"""ioredis with keyPrefix pays Bob from Ann's balance by MULTI and HS.SEND, and then by FCALL hs.send. The first may be refused, but no money may be lost.
There is no fault. --control: no keyPrefix."""
from lib.real import *

JS = r'''
const c = new (require("ioredis"))(Number(process.argv[1]), "127.0.0.1", {keyPrefix: process.argv[2]});
(async () => {
  await c.set("balance:{ann}", 500); await c.set("balance:{bob}", 0);
  console.log("EXEC:", await c.multi().decrby("balance:{ann}", 300).call("HS.SEND", "INCRBY", "balance:{bob}", 300).exec().catch(e => e.message));
  console.log("EXEC:", await c.multi().decrby("balance:{ann}", 100).fcall("hs.send", 1, "balance:{bob}", "INCRBY", 100).exec());
  await new Promise(r => setTimeout(r, 4000));
  const [ann, bob] = await c.mget("balance:{ann}", "balance:{bob}");
  console.log({ann, bob, keys: (await c.scanStream().toArray()).flat()});
  process.exit(Number(ann) + Number(bob) == 500 && bob >= 100 ? 0 : 1);
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    sys.exit(subprocess.run(["node", "-e", JS, str(c.port("west-1")), "" if "--control" in sys.argv else "shop:"], timeout=60).returncode)
