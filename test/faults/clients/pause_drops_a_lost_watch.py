"""ioredis, with socketTimeout: 3000, does WATCH balance, GET balance, MULTI, SET balance, EXEC. A deposit is confirmed after its GET.
Its node then stands still for 5 s, so the client closes its connection, and sends MULTI..EXEC again on a new one.
The node can see that the old connection has ended, so that EXEC must be refused, or give null.
--gateway: the client uses a gateway, and that is what stands still.
--control: the node stands still for only 2 s."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), {port, tags} = JSON.parse(process.argv[1]);
const go = new Promise(r => process.stdin.once("data", r));
Promise.all(tags.map(async tag => {
  const c = new Redis({port, host: "127.0.0.1", socketTimeout: 3000}).on("error", () => {}), key = "balance:" + tag;
  await c.set(key, 500);
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await go;
  console.log(tag, "EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
})).then(() => process.exit());
'''
need_node("ioredis")
with real(regions=("west", "east")) as c:
    victim = "west-2"
    if "--gateway" in sys.argv:
        c.gateways["west"] = [victim := "gate"]
        c.init(), c.start(victim), c.ready(victim)
    rival, tags = c.conn("west-1"), [f"{{west/{i}}}" for i in range(4)]
    time.sleep(3)
    app = subprocess.Popen(["node", "-e", JS, json.dumps(dict(port=c.port(victim), tags=tags))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need([app.stdout.readline() for _ in tags] == ["watching\n"] * 4, "the trial is void")
        need(rival.pipeline([("INCRBY", "balance:" + t, 1000) for t in tags]) == [1500] * 4, "the trial is void: no deposit")
        c.procs[victim].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        print("go", file=app.stdin, flush=True)
        time.sleep(2 if "--control" in sys.argv else 5)
        c.procs[victim].send_signal(signal.SIGCONT)
        print(app.communicate(timeout=60)[0], end="")
        need(app.returncode == 0, "the trial is void")
    finally:
        app.kill()
    balances = until_answered(lambda: rival.pipeline([("GET", "balance:" + t) for t in tags]), 10, "no answer")
    print("balances, which must be 1500:", balances)
    sys.exit(balances != ["1500"] * 4)
