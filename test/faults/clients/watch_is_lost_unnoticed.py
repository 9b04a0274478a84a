"""A standalone ioredis, on its defaults, does WATCH balance, GET balance, MULTI, SET balance, EXEC. A deposit is confirmed after its GET.
Then a proxy drops the client's side of the connection, and keeps the node's. So EXEC must be refused.
--gateway: the client's gateway crashes instead, and is started again. --region: all of its region's nodes do.
--rolling: they restart in turn, each once the cluster is healthy. --control: nothing happens."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), net = require("net"), {port, key, cut} = JSON.parse(process.argv[1]);
const go = new Promise(r => process.stdin.once("data", r));
let drop;
const proxy = net.createServer(near => {
  const far = net.connect(port, "127.0.0.1").on("error", () => {}).on("close", () => near.destroy());
  near.on("error", () => {}).pipe(far).pipe(near);
  drop = () => { near.unpipe(far); near.destroy(); };
}).listen(0, "127.0.0.1", async () => {
  const c = new Redis(proxy.address().port, "127.0.0.1").on("error", () => {});
  await c.set(key, 500);
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await go;
  if (cut) drop();
  console.log("EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
});
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    door, key = "west-1" if "--rolling" in sys.argv else "west-2", "balance:{west/1}"
    if "--gateway" in sys.argv:
        c.gateways["west"] = [door := "gate"]
        c.init(), c.start(door), c.ready(door)
    victims = [door] if "--gateway" in sys.argv else ["west-1", "west-2", "west-3"] if "--region" in sys.argv else []
    settings = json.dumps(dict(port=c.port(door), key=key, cut=not sys.argv[1:]))
    c.writable(door)
    app = subprocess.Popen(["node", "-e", JS, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(c.conn("west-1")("INCRBY", key, 1000) == 1500, "the trial is void: no deposit")
        time.sleep(1)
        if victims:
            c.stop(*victims, sig=signal.SIGKILL), c.start(*victims), c.ready(door), c.writable(door)
        for node in c.regions["west"] * ("--rolling" in sys.argv):
            c.stop(node, sig=signal.SIGKILL), c.start(node), c.ready(node), c.healthy(node), time.sleep(2)
        print(app.communicate("go\n", timeout=60)[0], end="")
        need(app.returncode == 0, "the trial is void")
    finally:
        app.kill()
    print("the balance, which must be 1500:", balance := until_answered(lambda: c.conn("west-1")("GET", key), 10, "no answer"))
    sys.exit(balance != "1500")
