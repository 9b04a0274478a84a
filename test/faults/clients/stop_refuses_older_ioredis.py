"""clients.md: a node knows iovalkey and older ioredis by their ready check, and a SIGTERM closes their connections, so that they go on elsewhere. But one
that is busy 2 s into a stop is now refused everything, for as long as it sends 128 KiB a second: up to two minutes, which the stop then takes.
Here a web server has 1,000 requests a second that each store a cart of 1 KiB, and five that store a page of 40 kB, behind a load balancer.
Needs Node.js and iovalkey (in NODE_PATH). --lib=NAME takes another library, such as ioredis 5.4. --control stores pages of 400 bytes. NEW=<v0.5.0> passes."""
from lib.real import *

LIB = next((a[6:] for a in sys.argv if a.startswith("--lib=")), "iovalkey")
PATIENCE = 130 if "--whole" in sys.argv else 20
JS = """
const [lib, size, ...ports] = process.argv.slice(1), net = require("net"), Redis = require(lib), outcomes = {};
const balancer = net.createServer({noDelay: true}, client => {
  const join = i => {
    const node = net.connect({port: +ports[i], host: "127.0.0.1", noDelay: true}, () => { node.removeAllListeners("error").on("error", () => client.destroy()); client.pipe(node).pipe(client) });
    node.on("error", () => join(i + 1));
  };
  client.on("error", () => {}), join(0);
}).listen(0, "127.0.0.1", () => {
  const client = new Redis(balancer.address().port, "127.0.0.1").on("error", () => {}), count = o => outcomes[o] = (outcomes[o] || 0) + 1;
  const note = call => call.then(() => count("OK"), e => count(e.message));
  let n = 0;
  setInterval(() => { for (let i = 0; i < 5; i++) note(client.set(`cart:{us-west/u${n++ % 5000}}`, "x".repeat(1024))) }, 5);
  setInterval(() => note(client.set("page:{us-west/p}", "x".repeat(+size))), 200);
});
process.stdin.resume().on("end", () => { console.log(JSON.stringify(outcomes)); process.exit() });
"""
with cluster("--shards", "4", "--memory", "128MiB") as c:
    nodes = c.nodes("us-west")[:2]
    time.sleep(3)
    app = subprocess.Popen(["node", "-e", JS, LIB, "400" if "--control" in sys.argv else "40000", *(n["addr"].split(":")[1] for n in nodes)],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        time.sleep(4)
        os.kill(nodes[0]["pid"], signal.SIGTERM)
        took = Real.wait(None, lambda: not os.path.exists(f"/proc/{nodes[0]['pid']}"), PATIENCE)
        time.sleep(1)
        outcomes = json.loads(app.communicate(timeout=10)[0])
    finally:
        app.kill()
    print(f"{LIB}: the stop took {took or f'over {PATIENCE}'} s; outcomes: {outcomes}")
    sys.exit(any("stopping" in o for o in outcomes))
