"""An ioredis cluster client loads a script on every master, as is usual with Redis Cluster, and calls it by EVALSHA for 60 users. There is no fault.
--control: it loads the script on nodes("all").  --valkey: the same against Valkey Cluster with three primaries."""
from lib.valkey import *

JS = r'''
const c = new (require("ioredis").Cluster)([{host: "127.0.0.1", port: Number(process.argv[1])}]);
c.once("ready", async () => {
  const [sha] = await Promise.all(c.nodes(process.argv[2]).map(n => n.script("LOAD", "return 'ran'"))), outcomes = {};
  for (let i = 0; i < 60; i++) {
    const o = await c.evalsha(sha, 1, `limit:{u${i}}`).catch(e => e.message);
    outcomes[o] = (outcomes[o] || 0) + 1;
  }
  console.log(outcomes);
  process.exit(outcomes.ran == 60 ? 0 : 1);
});
'''
need_node("ioredis")


def trial(port):
    sys.exit(subprocess.run(["node", "-e", JS, str(port), "all" if "--control" in sys.argv else "master"], timeout=60).returncode)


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
