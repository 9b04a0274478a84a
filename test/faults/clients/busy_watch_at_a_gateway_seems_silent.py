"""No fault. One ioredis client, through gateway A, holds WATCH cart:{u} for 4 s and sends a GET every 100 ms, so it is never silent.
Another connects to gateway B meanwhile, and runs MULTI, INCR visits:{u}, EXEC; a third does WATCH balance:{u} first. Both must run.
--control: all use gateway A. --nodes: they use two nodes."""
from lib.real import *
JS = r'''
const Redis = require("ioredis"), [a, b] = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
(async () => {
  let bad = 0;
  for (let n = 0; n < 3; n++) {
    const u = `{west/u${n}}`, one = new Redis(a, "127.0.0.1");
    await one.set("cart:" + u, 1), await one.watch("cart:" + u);
    const busy = setInterval(() => one.get("cart:" + u), 100);
    await sleep(200);
    for (const watched of [false, true]) {
      const two = new Redis(b, "127.0.0.1"), began = Date.now();
      const reply = await (async () => { if (watched) await two.watch("balance:" + u); return two.multi().incr("visits:" + u).exec(); })().catch(e => (bad++, e.message));
      console.log(watched ? "watched" : "plain", Date.now() - began, "ms", JSON.stringify(reply));
      await two.quit();
    }
    clearInterval(busy);
    await one.multi().set("cart:" + u, 2).exec(), await one.quit();
  }
  process.exit(bad ? 1 : 0);
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    c.gateways["west"] = ["ga", "gb"]
    c.init(), c.start("ga", "gb")
    for g in "ga", "gb":
        c.ready(g), c.writable(g)
    doors = ("ga", "ga") if "--control" in sys.argv else ("west-1", "west-2") if "--nodes" in sys.argv else ("ga", "gb")
    sys.exit(subprocess.run(["node", "-e", JS, json.dumps([c.port(d) for d in doors])], timeout=90).returncode)
