"""One ioredis cluster client, on its defaults, does the textbook checkout for one user after another, with no fault:
WATCH, GET, and then either UNWATCH, if the balance is too low, or MULTI, DECRBY, EXEC. Ten users are too poor. Sixty others follow. Each UNWATCH excuses one conflict.
--control: nobody is too poor, so no UNWATCH is sent.  --valkey: the same against Valkey Cluster with three primaries."""
from lib.valkey import *

JS = r'''
const Redis = require("ioredis"), [port, poor] = JSON.parse(process.argv[1]);
const c = new Redis.Cluster([{host: "127.0.0.1", port}]);
let unwatches = 0;
async function checkout(key) {
  try {
    await c.watch(key);
    if (Number(await c.get(key)) < 100) { await c.unwatch(); unwatches++; return "too poor" }
    return await c.multi().decrby(key, 100).exec() ? "charged" : "conflict";
  } catch (e) { await c.unwatch(); return e.message }
}
async function round(name, users, balance) {
  const outcomes = {};
  for (let i = 0; i < users; i++) {
    await c.set(`balance:{${name}${i}}`, balance);
    let o = await checkout(`balance:{${name}${i}}`);
    if (o === "conflict" && unwatches-- > 0 && name !== "later") o = await checkout(`balance:{${name}${i}}`);
    outcomes[o] = (outcomes[o] || 0) + 1;
  }
  return outcomes;
}
(async () => {
  const all = [await round("first", 10, poor ? 5 : 500), await round("next", 60, 500)];
  await new Promise(r => setTimeout(r, 20000));
  console.log(JSON.stringify([...all, await round("later", 60, 500)]));
  process.exit();
})();
'''
need_node("ioredis")


def trial(port):
    done = subprocess.run(["node", "-e", JS, json.dumps([port, "--control" not in sys.argv])], capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, "the trial is void: " + done.stderr)
    rounds = json.loads(done.stdout)
    for name, outcomes in zip(("the first ten users", "the next sixty", "sixty more, 20 s later"), rounds):
        print(f"{name}: {outcomes}")
    sys.exit(rounds[1:] != [{"charged": 60}] * 2)


if "--valkey" in sys.argv:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(valkey("--cluster-enabled", "yes", port=7000 + i)) for i in range(3)]
        for i, v in enumerate(servers):
            v.ask("CLUSTER", "ADDSLOTSRANGE", 16384 * i // 3, 16384 * (i + 1) // 3 - 1)
            v.ask("CLUSTER", "MEET", "127.0.0.1", 7000)
        until_answered(lambda: all("state:ok" in v.ask("CLUSTER", "INFO") for v in servers) or Error(), 30, "the trial is void")
        trial(7000)
with real(regions=("west", "east")) as c:
    need(c.wait(lambda: len({claim[2][1] for claim in c.conn("west-1").layout()}) == 3, 30), "the trial is void: the leads are not spread")
    trial(c.port("west-1"))
