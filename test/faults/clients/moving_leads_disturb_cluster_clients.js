// See moving_leads_disturb_cluster_clients.py. Arguments: package, port and seconds.
const [lib, port, seconds] = process.argv.slice(2), Redis = require(lib), USERS = 12;
const sleep = (ms) => new Promise((r) => setTimeout(r, ms)), end = Date.now() + 1000 * seconds;
const r = { writes: 0, wrong: 0, checkouts: 0, unguarded: 0 };
const failed = (error) => { const name = `error ${error.message}`.slice(0, 60); r[name] = (r[name] ?? 0) + 1; };
const key = (name, user) => `${name}:{us-west/${lib}${name}${user}}`;

async function connect() {
  if (lib === "redis") return Redis.createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).on("error", () => {}).connect();
  const client = new Redis.Cluster([{ host: "127.0.0.1", port: +port }]).on("error", () => {});
  await client.get("ready");
  return client;
}

// Sends a user's writes without awaiting them. Each must count higher than the one before it.
async function write(app, name, user, pause, send = (k) => app.incr(k)) {
  const sent = [];
  for (; Date.now() < end; await pause(sent)) sent.push(send(key(name, user), sent.length).catch(failed));
  const counts = (await Promise.all(sent)).filter(Boolean);
  r.writes += counts.length;
  r.wrong += counts.filter((n, i) => n <= counts[i - 1]).length + (counts.at(-1) > sent.length);
}

// ioredis has one connection to each node, so its transactions take turns.
async function checkOut(app, other) {
  for (let turn = 0; Date.now() < end; turn++) {
    const balance = key("balance", turn % USERS);
    try {
      await app.watch(balance);
      await other.incr(balance);
      if (process.env.SLOW) await sleep(3000);
      r.checkouts++;
      if (await app.multi().set(balance, 0).exec()) r.unguarded++;
    } catch (error) { failed(error); }
  }
}

// With AT_ONCE, the first of a run is sent before a redirect of the lone one can be read, but too late for the node to see it.
const spin = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
const gap = () => (process.env.AT_ONCE ? new Promise(setImmediate).then(() => spin(2)) : sleep(18 + 4 * Math.random()));

// Each user has a client of its own, which sends one write, and a run of them some 20 ms later.
async function sudden(user) {
  const app = await connect(), read = (k) => app.get(k).then((n) => Number(n) + 0.5);
  await write(app, "sudden", user, async (sent) => {
    const { length } = sent;
    if (length % 30 === 0) await sent.at(-1);
    await (length % 30 === 1 ? gap() : length % 3 ? new Promise(setImmediate) : sleep(0));
  }, (k, i) => (process.env.READS && i % 30 === 0 ? read(k) : app.incr(k)));
}

// A transaction without a WATCH, and a write that does not await it. node-redis sends its transactions late.
const inPairs = (app) => (k, i) => (i % 2 || lib === "redis" ? app.incr(k) : app.multi().incr(k).exec().then(([[, n]]) => n));

(async () => {
  const app = await connect(), work = [], users = [...Array(USERS).keys()];
  if (process.env.SUDDEN) work.push(...users.map(sudden));
  else {
    if (lib !== "redis") work.push(checkOut(app, await connect()));
    const second = await connect(); // as an EXEC would end another caller's WATCH
    for (const user of users) {
      work.push(write(app, "stream", user, () => sleep(5)));
      work.push(write(app, "burst", user, (sent) => (sent.length % 3 ? null : sent.at(-1))));
      work.push(write(app, "awaited", user, (sent) => sent.at(-1)));
      work.push(write(second, "paired", user, (sent) => (sent.length % 2 ? null : sent.at(-1)), inPairs(second)));
    }
  }
  await Promise.all(work);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
