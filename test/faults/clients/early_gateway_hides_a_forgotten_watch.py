"""ioredis does WATCH balance, GET, (work), MULTI, SET, EXEC through a gateway, and a deposit is confirmed during the work. EXEC must not run.
The whole region crashes. Its gateway is back at once, and the client reconnects at once. The nodes are back 17 s later.
--rival: only the gateway crashes, and another new connection tries a plain transaction on that user 17 s before the EXEC.
--control: the nodes are back at once too, or there is no rival."""
from lib.real import *
JS = r'''
const Redis = require("ioredis"), {port, key, rival} = JSON.parse(process.argv[1]), go = () => new Promise(r => process.stdin.once("data", r));
(async () => {
  const c = new Redis(port, "127.0.0.1").on("error", () => {});
  await c.set(key, 500), await c.watch(key);
  const balance = await c.get(key);
  console.log("watching"), await go();
  if (rival) console.log("rival:", await new Redis(port, "127.0.0.1").multi().incr(key + "visits").exec().catch(e => e.message));
  await go();
  console.log("EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
})();
'''
need_node("ioredis")
RIVAL, CONTROL = "--rival" in sys.argv, "--control" in sys.argv
with real(regions=("west", "east")) as c:
    key, c.gateways["west"] = "balance:{west/1}", ["gate"]
    c.init(), c.start("gate"), c.ready("gate"), c.writable("gate")
    app = subprocess.Popen(["node", "-e", JS, json.dumps(dict(port=c.port("gate"), key=key, rival=RIVAL and not CONTROL))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(c.conn("west-1")("INCRBY", key, 1000) == 1500, "the trial is void: no deposit")
        time.sleep(2)
        nodes = [] if RIVAL else c.regions["west"]
        c.stop("gate", *nodes, sig=signal.SIGKILL), c.start("gate", *nodes * CONTROL), time.sleep(2)
        app.stdin.write("go\n"), app.stdin.flush(), time.sleep(17)
        c.start(*nodes * (not CONTROL)), c.healthy("west-1"), c.ready("gate"), c.writable("gate")
        print(app.communicate("go\n", timeout=60)[0], end="")
    finally:
        app.kill()
    print("the balance, which must be 1500:", balance := until_answered(lambda: c.conn("west-1")("GET", key), 10, "no answer"))
    sys.exit(balance != "1500")
