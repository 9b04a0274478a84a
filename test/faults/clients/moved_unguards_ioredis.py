"""An ioredis cluster client, on its defaults, does: WATCH balance, GET balance, (work), GET price, MULTI, SET balance, EXEC.
During the work another client makes a deposit, and the node gets SIGTERM. So EXEC must give null. There is no other fault.
Eight clients do that, each by itself. Earlier, each has counted some page views without awaiting every one, as a busy program does.
--control: the price is not read.  --drain: the node is drained, and not stopped.  --no-tls: plain connections."""
from lib.real import *

JS = r'''
const Redis = require("ioredis"), {seed, ca, keys, price, control} = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
const redisOptions = ca ? {username: "shop", password: "correct-horse", tls: {ca: require("fs").readFileSync(ca)}} : {};
(async () => {
  const clients = [], results = [];
  for (const key of keys) {
    const c = new Redis.Cluster([{host: "127.0.0.1", port: seed}], {redisOptions}), at = {};
    c.on("error", () => {}).on("refresh", () => at.trace?.push("(new map)")).on("+node", n => { // this only takes notes
      const send = n.on("close", () => at.closed++).sendCommand;
      n.sendCommand = function (command, ...rest) { at.trace?.push(command.name + "@" + n.options.port); return send.call(this, command, ...rest) };
    });
    await c.set(key, 500);
    await c.set(price, 100);
    for (let page = 0; page < 16; page++) {
      const views = [];
      for (let i = 0; i < 30; i++) { views.push(c.incr(`views:${page}`)); await (i % 3 ? new Promise(setImmediate) : sleep(1)) }
      await Promise.all(views);
    }
    clients.push({c, key, at});
  }
  for (const u of clients) { u.at.closed = 0; u.at.trace = []; await u.c.watch(u.key); u.balance = await u.c.get(u.key) }
  console.log("watching");
  await new Promise(r => process.stdin.once("data", r));
  for (const {c, key, balance, at} of clients) {
    const cost = control ? 100 : await c.get(price);
    const reply = await c.multi().set(key, balance - cost).exec().catch(e => e.message);
    results.push({key, reply, trace: at.trace.join(" "), connectionsClosed: at.closed});
    await sleep(500);
  }
  console.log(JSON.stringify(results));
  process.exit();
})();
'''
need_node("ioredis")
drain, tls = "--drain" in sys.argv, "--no-tls" not in sys.argv
with real(regions=("west", "east"), tls=tls, size=3 + drain) as c:
    rival, port = c.conn("west-1"), c.port("west-2")
    need(c.wait(lambda: any(s[2][1] == port for s in rival.layout()), 30), "the trial is void: west-2 leads nothing")
    time.sleep(3)
    first, last, _ = next(s for s in rival.layout() if s[2][1] == port)[:3]
    tags = [t for i in range(300) if first <= rival("CLUSTER", "KEYSLOT", t := f"{{west/{i}}}") <= last]
    keys = ["balance:" + t for t in tags[:8]]
    settings = dict(seed=c.port("west-1"), ca=tls and f"{c.dir}/homestead-config/ca.pem", keys=keys, price="price:" + tags[8], control="--control" in sys.argv)
    app = subprocess.Popen(["node", "-e", JS, json.dumps(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        need(app.stdout.readline() == "watching\n", "the trial is void")
        need(rival.pipeline([("INCRBY", key, 1000) for key in keys]) == [1500] * 8, "the trial is void: no deposits")
        if drain:
            need(c.run("west-1", "nodes", "drain", "west-2")[0] == 0, "the trial is void: no drain")
        else:
            c.procs["west-2"].terminate()
        time.sleep(1)
        results = json.loads(app.communicate("go\n", timeout=40)[0])
    finally:
        app.kill()
    for r in results:
        print(r, "balance:", rival("GET", r["key"]))
    lost = sum(rival("GET", key) != "1500" for key in keys)
    print(f"{lost} of 8 confirmed deposits were overwritten")
    sys.exit(lost > 0)
