"""ioredis, on its defaults, does: WATCH balance, GET balance, (20 s of work), WATCH cart, GET cart, MULTI, SET balance, EXEC.
Its node crashes during the work, and is started again. Another ioredis makes a deposit meanwhile, under WATCH voucher balance.
No transaction is unwatched. The first one's EXEC must give null, or be refused.
--again: the work ends with the restart, the deposit is an INCRBY, and the second WATCH is WATCH balance cart.
--control: the deposit is an INCRBY."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), {ports, control, again} = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
const [buyer, rival] = ports.map(p => new Redis(p, "127.0.0.1").on("error", () => {}));
const [key, cart, voucher] = ["balance", "cart", "voucher"].map(k => k + ":{west/ann}");
(async () => {
  await buyer.mset(key, 500, cart, 100);
  await buyer.watch(key);
  const balance = await buyer.get(key);
  console.log("watching");
  await new Promise(r => process.stdin.once("data", r));
  const work = sleep(again ? 0 : 20000);
  if (control || again) await rival.incrby(key, 1000);
  else for (; ; await sleep(200)) {
    await rival.watch(voucher, key);
    const before = Number(await rival.get(key));
    if (await rival.multi().set(key, before + 1000).exec().catch(() => null)) break;
  }
  await work;
  await (again ? buyer.watch(key, cart) : buyer.watch(cart));
  const cost = await buyer.get(cart);
  console.log("EXEC:", JSON.stringify(await buyer.multi().set(key, balance - cost).exec().catch(e => e.message)));
  process.exit();
})();
'''
need_node("ioredis")
with real(regions=("west", "east"), shards=2) as c:
    time.sleep(3)
    settings = json.dumps(dict(ports=[c.port("west-2"), c.port("west-1")], control="--control" in sys.argv, again="--again" in sys.argv))
    app = subprocess.Popen(["node", "-e", JS, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        c.stop("west-2", sig=signal.SIGKILL), time.sleep(3), c.start("west-2"), c.ready("west-2")
        time.sleep(2)
        print(app.communicate("go\n", timeout=60)[0], end="")
        need(app.returncode == 0, "the trial is void")
    finally:
        app.kill()
    print("the balance, which must be 1500:", balance := c.conn("west-1")("GET", "balance:{west/ann}"))
    sys.exit(balance != "1500")
