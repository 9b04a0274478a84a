"""clients.md: a node knows iovalkey and older ioredis by their ready check, and a SIGTERM closes their connections, so that they go on elsewhere. But one
that most polls find amid a request, or waiting, is taken for a batch, and must not be refused for that. Here a web server stores carts and pages behind a load balancer.
Arguments: library, carts a second, page size, pages a second, the link's bytes a second or 0, and SCANs a second. Needs Node.js and the library."""
from lib.real import *

JS = """
const [lib, carts, size, pages, rate, scans, ...ports] = process.argv.slice(1), net = require("net"), Redis = require(lib), outcomes = {};
const slow = (from, to) => {
  let queue = Buffer.alloc(0), last = performance.now();
  from.on("data", d => queue = Buffer.concat([queue, d])).on("end", () => to.end());
  setInterval(() => { const n = Math.floor((performance.now() - last) * rate / 1000); last = performance.now(); if (queue.length && to.writable) to.write(queue.subarray(0, n)); queue = queue.subarray(n) }, 1);
};
const balancer = net.createServer({noDelay: true}, client => {
  const join = i => {
    const node = net.connect({port: +ports[i], host: "127.0.0.1", noDelay: true}, () => { node.removeAllListeners("error").on("error", () => client.destroy()); +rate ? slow(client, node) : client.pipe(node); node.pipe(client) });
    node.on("error", () => join(i + 1));
  };
  client.on("error", () => {}), join(0);
}).listen(0, "127.0.0.1", () => {
  const client = new Redis(balancer.address().port, "127.0.0.1").on("error", () => {}), count = o => outcomes[o] = (outcomes[o] || 0) + 1;
  let n = 0, longest = 0;
  const note = call => { const start = Date.now(); call.then(() => count("OK"), e => count(e.message)).then(() => longest = Math.max(longest, Date.now() - start)) };
  const every = (times, f) => +times && setInterval(f, 1000 / times);
  every(carts, () => note(client.set(`cart:{us-west/u${n++ % 5000}}`, "x".repeat(1024))));
  every(pages, () => note(client.set(`page:{us-west/p${n++ % 50}}`, "x".repeat(+size))));
  every(scans, () => note(client.scan(0, "MATCH", "{us-west/u1}*")));
  process.stdin.resume().on("end", () => { console.log(JSON.stringify(outcomes)); process.exit() });
});
"""
failed = False
with cluster("--shards", "4", "--memory", "128MiB") as c:
    for case in [a.split(",") for a in sys.argv[1:]] or [["iovalkey", "100", "0", "0", "0", "12"]]:
        c.await_ready()
        nodes = c.nodes("us-west")[:2]
        time.sleep(2)
        app = subprocess.Popen(["node", "-e", JS, *case, *(n["addr"].split(":")[1] for n in nodes)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(2)
            os.kill(nodes[0]["pid"], signal.SIGTERM)
            gone = lambda: not os.path.exists(f"/proc/{nodes[0]['pid']}")
            took = Real.wait(None, gone, int(os.environ.get("PATIENCE", 15)))
            time.sleep(1)
            outcomes = json.loads(app.communicate(timeout=10)[0])
        finally:
            app.kill()
        print(f"{case}: the stop took {took or 'too many'} s; outcomes: {outcomes}", flush=True)
        failed |= any("stopping" in o for o in outcomes)
        Real.wait(None, gone, 15), time.sleep(0.5)
        c.fault("start", nodes[0]["name"])
sys.exit(failed)
