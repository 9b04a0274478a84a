"""A standalone ioredis, on its defaults, does WATCH balance, GET balance at west-3. A deposit is confirmed. The region's two other nodes are
restarted cleanly in turn, and later west-3 crashes and comes back. The client's EXEC must be refused. --control leaves out the two restarts."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), [port, key] = process.argv.slice(1);
const go = new Promise(r => process.stdin.once("data", r));
(async () => {
  const c = new Redis(+port, "127.0.0.1").on("error", () => {});
  await c.set(key, 500);
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await go;
  console.log("EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    key = "balance:{west/1}"
    c.writable("west-3"), time.sleep(3)
    app = subprocess.Popen(["node", "-e", JS, str(c.port("west-3")), key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(c.conn("west-1")("INCRBY", key, 1000) == 1500, "the trial is void: no deposit")
        for node in ["west-1", "west-2"] * ("--control" not in sys.argv):
            c.stop(node), c.start(node), c.ready(node), c.healthy(node), time.sleep(2)
        c.stop("west-3", sig=signal.SIGKILL), c.start("west-3"), c.ready("west-3"), c.healthy("west-3")
        print(app.communicate("go\n", timeout=60)[0], end="")
        need(app.returncode == 0, "the trial is void")
    finally:
        app.kill()
    print("the balance, which must be 1500:", balance := until_answered(lambda: c.conn("west-1")("GET", key), 10, "no answer"))
    sys.exit(balance != "1500")
