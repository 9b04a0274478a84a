"""A cluster of v0.7.0 is upgraded, its gateway first, and the upgrade is finished. 10 s later ioredis does WATCH balance, GET, MULTI, SET, EXEC
through the gateway, and a deposit is confirmed after its GET. Then the gateway and one node (--west-N, by default west-1) crash and return.
EXEC must not run, and no WATCH may be refused. --control upgrades the gateway last."""
from lib.real import *
JS = r'''
const Redis = require("ioredis"), {port, key} = JSON.parse(process.argv[1]), go = () => new Promise(r => process.stdin.once("data", r));
(async () => {
  const c = new Redis(port, "127.0.0.1").on("error", () => {});
  await c.set(key, 500);
  while (!await c.watch(key).catch(e => { process.exitCode = 1, console.error("WATCH:", e.message); })) await c.unwatch();
  const balance = await c.get(key);
  console.log("watching"), await go();
  console.log("EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
})();
'''
need_node("ioredis")
with real("0afbe02d", regions=("west", "east")) as c:
    key, c.binary, c.gateways["west"] = "balance:{west/1}", build(c.dir), ["gate"]
    victim = next((a[2:] for a in sys.argv if a.startswith("--west")), "west-1")
    c.init(), c.start("gate"), c.ready("gate")
    for n in c.names() + ["gate"] * ("--control" in sys.argv):
        c.stop(n), c.start(n), c.ready(n)
    need(c.healthy("west-1") and c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 20), "the trial is void")
    time.sleep(70 if "--slow" in sys.argv else 10), c.writable("gate")
    app = subprocess.Popen(["node", "-e", JS, json.dumps(dict(port=c.port("gate"), key=key))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(c.conn("west-1")("INCRBY", key, 1000) == 1500, "the trial is void: no deposit")
        time.sleep(1)
        c.stop("gate", victim, sig=signal.SIGKILL), c.start("gate", victim), c.healthy("west-1"), c.ready("gate"), c.writable("gate")
        print(app.communicate("go\n", timeout=60)[0], end="")
    finally:
        app.kill()
    print("the balance, which must be 1500:", balance := until_answered(lambda: c.conn("west-1")("GET", key), 10, "no answer"))
    sys.exit(balance != "1500" or app.returncode)
