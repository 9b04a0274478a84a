"""An ioredis cluster client, on its defaults, has 14 s of work between WATCH and EXEC, such as a slow call for a payment.
A deposit changes the watched key, and the node gets SIGTERM. EXEC must give null, or be refused, as it is if the node is killed.
--control: the node is killed, and not stopped cleanly."""
from lib.real import *

JS = r'''
const c = new (require("ioredis").Cluster)([{host: "127.0.0.1", port: Number(process.argv[1])}]).on("error", () => {}), key = process.argv[2];
(async () => {
  await c.set(key, 500);
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await new Promise(r => setTimeout(r, 14000));
  console.log("EXEC:", await c.multi().set(key, balance - 100).exec().catch(e => e.message));
  process.exit();
})();
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    rival, port = c.conn("west-1"), c.port("west-2")
    need(c.wait(lambda: len({s[2][1] for s in rival.layout()}) == 3, 30), "the trial is void: the leads are not spread")
    time.sleep(3)
    first, last, _ = next(s for s in rival.layout() if s[2][1] == port)[:3]
    key = next(k for i in range(300) if first <= rival("CLUSTER", "KEYSLOT", k := f"balance:{{west/{i}}}") <= last)
    app = subprocess.Popen(["node", "-e", JS, str(c.port("west-1")), key], stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(rival("INCRBY", key, 1000) == 1500, "the trial is void: no deposit")
        time.sleep(1)
        c.stop("west-2", sig=signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
        print(app.communicate(timeout=60)[0], "balance:", balance := rival("GET", key))
    finally:
        app.kill()
    sys.exit(balance != "1500")
