"""10,000 ioredis connections to one node, or as many as a number among the arguments says, each WATCH a user's balance. Every user gets a deposit.
The node crashes and is started again, and the clients then send MULTI, SET, EXEC. None of those may run, and the other nodes must not stall.
--control: the clients hide their library's name, so that no node tracks their WATCH. They then all run, and only a stall counts."""
from lib.real import *
import collections, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
N, CONTROL = int(next(filter(str.isdigit, sys.argv), 10_000)), "--control" in sys.argv
JS = r'''
const Redis = require("ioredis"), {port, n, control} = JSON.parse(process.argv[1]), sleep = ms => new Promise(r => setTimeout(r, ms));
const line = () => new Promise(r => process.stdin.once("data", r)), tally = all => all.reduce((t, r) => ({...t, [r]: (t[r] ?? 0) + 1}), {});
(async () => {
  const clients = [], key = i => `n:{west/${i}}`;
  while (clients.length < n) clients.push(...await Promise.all(Array.from({length: 100}, async () => {
    const c = new Redis({port, host: "127.0.0.1", disableClientInfo: control, enableReadyCheck: !control}).on("error", () => {});
    return await c.ping(), c;
  })));
  const began = [];
  for (let i = 0; i < n; i++) { began.push(clients[i].watch(key(i)).catch(e => e.message)); if (i % 20 == 0) await sleep(10) }
  console.log("WATCH:", JSON.stringify(tally(await Promise.all(began))));
  await line();
  console.log("EXEC:", JSON.stringify(tally(await Promise.all(clients.map((c, i) => c.multi().set(key(i), "overwritten").exec().then(r => r && "ran", e => e.message))))));
  process.exit();
})();
'''
need_node("ioredis")
with real() as c:
    time.sleep(3)
    phase, out, worst, done = "calm", collections.defaultdict(collections.Counter), collections.Counter(), False
    def user(i):
        k = c.conn(["west-1", "west-3"][i % 2]); k.sock.settimeout(100)
        while not done:
            r, ms = timed_ms(lambda: k("INCR", "m{west/n%d}" % i)); out[phase][r if isinstance(r, Error) else "ok"] += 1; worst[phase] = max(worst[phase], ms); time.sleep(.05)
    ts = [threading.Thread(target=user, args=(i,), daemon=True) for i in range(12)]; [t.start() for t in ts]
    app = subprocess.Popen(["node", "-e", JS, json.dumps(dict(port=c.port("west-2"), n=N, control="--control" in sys.argv))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        phase = "watch"; print(app.stdout.readline())
        c.conn("west-1").load((("SET", "n:{west/%d}" % i, "deposit") for i in range(N)), batch=500)
        phase = "crash"; c.stop("west-2", sig=signal.SIGKILL); c.start("west-2"); c.ready("west-2"); time.sleep(5)
        phase = "exec"; print(app.communicate("go\n", timeout=100)[0]); time.sleep(10)
    finally: app.kill()
    done = True; [t.join() for t in ts]
    for p in out: print(p, round(worst[p]), dict(out[p]))
    print("other nodes that stood still:", stalls := [n for n in c.names() if n != "west-2" for line in open(f"{c.dir}/{n}.log") if "stood still" in line])
    values = until_answered(lambda: c.conn("west-1")("MGET", *("n:{west/%d}" % i for i in range(N))), 20, "no answer")
    print("deposits that were overwritten:", lost := values.count("overwritten"))
    sys.exit(bool(stalls) or worst["exec"] > 1000 or lost > 0 and not CONTROL)
