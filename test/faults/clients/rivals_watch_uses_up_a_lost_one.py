"""Two ioredis clients, on their defaults, use WATCH in every transaction. One does WATCH balance, GET, (20 s of work), MULTI, SET, EXEC.
Its node crashes during the work, and is started again. Meanwhile the other makes a deposit through another node:
WATCH voucher balance, GET, MULTI, SET, EXEC, from the start again until it commits. So the first one's EXEC must give null, or be refused.
--control: the deposit's WATCH names the balance first."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), {ports, control} = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
const [buyer, rival] = ports.map(p => new Redis(p, "127.0.0.1").on("error", () => {})), key = "balance:{west/ann}", voucher = "voucher:{west/ann}";
(async () => {
  await buyer.set(key, 500);
  await buyer.watch(key);
  const balance = await buyer.get(key);
  console.log("watching");
  await new Promise(r => process.stdin.once("data", r));
  const work = sleep(20000);
  for (let tries = 1; ; tries++, await sleep(200)) {
    await (control ? rival.watch(key, voucher) : rival.watch(voucher, key));
    const before = Number(await rival.get(key));
    if (await rival.multi().set(key, before + 1000).exec().catch(() => null)) { console.log("the deposit committed at try", tries); break }
  }
  await work;
  console.log("EXEC:", JSON.stringify(await buyer.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
})();
'''
need_node("ioredis")
with real(regions=("west", "east"), shards=2) as c:
    time.sleep(3)
    settings = json.dumps(dict(ports=[c.port("west-2"), c.port("west-1")], control="--control" in sys.argv))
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
