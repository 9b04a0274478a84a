"""ioredis, on its defaults, does WATCH balance, GET, (work), MULTI, SET, EXEC, and a deposit is confirmed during the work.
Its node crashes, and comes back before its links to the region's other two nodes do. Those both know of the lost WATCH.
The EXEC must be refused, or give null.
--link: nothing crashes. Only the link between west-1 and west-2 is down. A load balancer closes the client's connection to west-2,
which that node sees, and sends its next one to west-1.
--control: no link is down."""
from lib.real import *

isolate("-n")
need_node("ioredis")
LINK = "--link" in sys.argv
JS = r'''
const Redis = require("ioredis"), net = require("net"), ports = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
const key = "balance:{west/ann}", ends = [];
net.createServer(a => {
  const b = net.connect(ports[ends.length ? 1 : 0], "127.0.0.1");
  ends.push(a.on("error", () => {}), b.on("error", () => {})), a.pipe(b), b.pipe(a);
}).listen(9000, async () => {
  const c = new Redis(ports.length > 1 ? 9000 : ports[0], "127.0.0.1").on("error", () => {});
  while (!await c.set(key, 500).catch(() => {}));
  await c.watch(key);
  const balance = await c.get(key);
  console.log("watching");
  await new Promise(r => process.stdin.once("data", r));
  ends.forEach(s => s.destroy()), await sleep(500);
  console.log("EXEC:", JSON.stringify(await c.multi().set(key, balance - 100).exec().catch(e => e.message)));
  process.exit();
});
'''


def start(self, *names):
    """Gives each node a group of its own, by which the firewall knows its packets."""
    for n in names:
        self.procs[n] = subprocess.Popen([self.binary, "node", "--config", f"{self.dir}/homestead-config/{n}/homestead.toml"], group=self.port(n),
                                         stderr=open(f"{self.dir}/{n}.log", "a"), stdout=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": "2"})


def cut(node, *others):
    rules = [f"meta skgid {c.port(a)} meta l4proto {{tcp,udp}} th dport {c.port(b) + 1} drop\n" for o in others for a, b in ((node, o), (o, node))]
    if "--control" not in sys.argv:
        subprocess.run(["nft", "-f", "-"], input="table inet t { chain o { type filter hook output priority 0;\n" + "".join(rules) + "}\n}\n", text=True, check=True)


Real.start = start
with real() as c:
    time.sleep(3)
    if LINK:
        cut("west-2", "west-1"), time.sleep(5)
    ports = [c.port("west-2")] + [c.port("west-1")] * LINK
    app = subprocess.Popen(["node", "-e", JS, json.dumps(ports)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(c.conn("west-3")("INCRBY", "balance:{west/ann}", 1000) == 1500, "the trial is void: no deposit")
        if not LINK:
            c.stop("west-2", sig=signal.SIGKILL), cut("west-2", "west-1", "west-3"), c.start("west-2"), time.sleep(4)
        print(app.communicate("go\n", timeout=60)[0], end="")
    finally:
        app.kill()
    time.sleep(2)
    print("the balance, which must be 1500:", balance := c.conn("west-3")("GET", "balance:{west/ann}"))
    sys.exit(balance != "1500")
