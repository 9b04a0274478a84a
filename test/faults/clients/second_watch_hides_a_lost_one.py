"""ioredis, on its defaults, does: WATCH balance, GET balance, (work), WATCH cart, GET cart, MULTI, SET balance, EXEC. Both keys are one user's.
During the work a deposit is confirmed, and the client's node crashes and is started again. So EXEC must give null, or be refused.
A standalone and a cluster client each do that, for a user of their own.
--control: there is no second WATCH."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), {port, tags, control} = JSON.parse(process.argv[1]);
const clients = [new Redis(port, "127.0.0.1"), new Redis.Cluster([{host: "127.0.0.1", port}])].map(c => c.on("error", () => {}));
const go = new Promise(r => process.stdin.once("data", r));
Promise.all(clients.map(async (c, i) => {
  const key = "balance:" + tags[i], cart = "cart:" + tags[i];
  await c.mset(key, 500, cart, 100);
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await go;
  if (!control) await c.watch(cart);
  const cost = await c.get(cart);
  console.log(i ? "cluster" : "standalone", "EXEC:", JSON.stringify(await c.multi().set(key, balance - cost).exec().catch(e => e.message)));
})).then(() => process.exit());
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    rival, port = c.conn("west-1"), c.port("west-2")
    need(c.wait(lambda: len({s[2][1] for s in rival.layout()}) == 3, 30), "the trial is void: the leads are not spread")
    time.sleep(3)
    first, last, _ = next(s for s in rival.layout() if s[2][1] == port)[:3]
    tags = [t for i in range(300) if first <= rival("CLUSTER", "KEYSLOT", t := f"{{west/{i}}}") <= last][:2]
    settings = json.dumps(dict(port=port, tags=tags, control="--control" in sys.argv))
    app = subprocess.Popen(["node", "-e", JS, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need([app.stdout.readline() for _ in tags] == ["watching\n"] * 2, "the trial is void")
        need(rival.pipeline([("INCRBY", "balance:" + t, 1000) for t in tags]) == [1500] * 2, "the trial is void: no deposit")
        c.stop("west-2", sig=signal.SIGKILL), c.start("west-2"), c.ready("west-2")
        time.sleep(2)
        print(app.communicate("go\n", timeout=60)[0], end="")
        need(app.returncode == 0, "the trial is void")
    finally:
        app.kill()
    print("balances, which must be 1500:", balances := [rival("GET", "balance:" + t) for t in tags])
    sys.exit(balances != ["1500"] * 2)
