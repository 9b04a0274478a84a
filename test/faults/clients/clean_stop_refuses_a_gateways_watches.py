"""ioredis clients of a gateway each loop WATCH, GET, MULTI, SET, EXEC on a user of their own. One node is stopped with SIGTERM and started
again, five times. No client may see an error, and no WATCH may take over 0.6 s. --kill uses SIGKILL. --control restarts nothing."""
from lib.real import *
JS = r'''
const Redis = require("ioredis"), port = +process.argv[1], sleep = ms => new Promise(r => setTimeout(r, ms));
let bad = 0, good = 0, slowest = 0, worst = 0;
process.stdin.on("data", d => { console.log(`${d}`.trim(), {good, bad, slowest}); worst = Math.max(worst, slowest), slowest = 0; }).on("end", () => process.exit(bad || worst > 600 ? 1 : 0));
for (let n = 0; n < 8; n++) (async () => {
  const key = `balance:{west/u${n}}`;
  for (let c = new Redis(port, "127.0.0.1"); ; await sleep(20)) {
    let step = "watch", t = Date.now();
    try {
      if (n < 6) await c.watch(key), slowest = Math.max(slowest, Date.now() - t);
      step = "get"; const v = await c.get(key);
      step = "exec"; await c.multi().set(key, +v + 1).exec(), good++;
    } catch (e) { if (bad++ < 25) console.log(" ", n, step, Date.now() - t, "ms", e.message); await c.unwatch(); }
    if (n >= 4) await c.quit(), c = new Redis(port, "127.0.0.1");
  }
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    c.gateways["west"] = ["ga"]
    c.init(), c.start("ga"), c.ready("ga"), c.writable("ga")
    app = subprocess.Popen(["node", "-e", JS, str(c.port("ga"))], stdin=subprocess.PIPE, text=True)
    t0 = time.time()
    say = lambda s: (app.stdin.write(f"{time.time()-t0:.1f} {s}\n"), app.stdin.flush())
    try:
        time.sleep(3), say("before")
        for n in ["west-3"] * 5:
            if "--control" not in sys.argv:
                c.stop(n, sig=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM), time.sleep(1.5), c.start(n), c.ready(n), c.healthy(n)
            time.sleep(1.5), say("after " + n)
        time.sleep(1), say("end"), app.stdin.close()
        sys.exit(app.wait(10))
    finally:
        app.kill()
