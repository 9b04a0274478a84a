// See moving_leads_disturb_cluster_clients.py. Arguments: package, port and seconds.
const [lib, port, seconds] = process.argv.slice(2), Redis = require(lib), USERS = 12;
const sleep = (ms) => new Promise((r) => setTimeout(r, ms)), end = Date.now() + 1000 * seconds;
const r = { writes: 0, wrong: 0, checkouts: 0, unguarded: 0 };
const failed = (error) => { const name = `error ${error.message}`.slice(0, 60); r[name] = (r[name] ?? 0) + 1; };
const key = (name, user) => `${name}:{us-west/${lib}${name}${user}}`;

async function connect(cluster) {
  if (lib !== "redis") return (cluster ? new Redis.Cluster([{ host: "127.0.0.1", port: +port }]) : new Redis(+port)).on("error", () => {});
  const url = `redis://127.0.0.1:${port}`, client = cluster ? Redis.createCluster({ rootNodes: [{ url }] }) : Redis.createClient({ url });
  await client.on("error", () => {}).connect();
  return client;
}

// Sends a user's writes without awaiting them. Each must count higher than the one before it.
async function write(app, name, user, pause) {
  const sent = [];
  for (; Date.now() < end; await pause(sent)) sent.push(app.incr(key(name, user)).catch(failed));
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
      r.checkouts++;
      if (await app.multi().set(balance, 0).exec()) r.unguarded++;
    } catch (error) { failed(error); }
  }
}

(async () => {
  const app = await connect(true), work = lib === "redis" ? [] : [checkOut(app, await connect(false))];
  for (let user = 0; user < USERS; user++) {
    work.push(write(app, "stream", user, () => sleep(5)));
    work.push(write(app, "burst", user, (sent) => (sent.length % 3 ? null : sent.at(-1))));
    work.push(write(app, "awaited", user, (sent) => sent.at(-1)));
  }
  await Promise.all(work);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
