// See idle_client_meets_moved_leads.py. Its argument is a port.
const Redis = require("ioredis"), { once } = require("events"), { setTimeout } = require("timers/promises");
const CLIENTS = 40, USERS = 48, ROUNDS = 8;
const AWAITED_CALLS = 70; // after which a node redirects a connection's writes
const key = (client, user) => `list:{us-west/c${client}u${user}}`;

// Nothing is awaited until the end. Each user's counts must come in order.
async function disorders(app, client) {
  const sent = [];
  for (let i = 0; i < USERS * ROUNDS; i++) {
    const name = key(client, i % USERS);
    sent.push((process.env.EQUAL ? app.incr(name) : app.rpush(name, i)).catch((error) => { console.error(error.message); return NaN; }));
    if (i % 4 === 3) await new Promise(setImmediate);
  }
  const counts = await Promise.all(sent);
  return [counts.filter((n, i) => n <= counts[i - USERS]).length, counts.filter(Number.isNaN).length];
}

// The first write's reply is held up until the client has taken a new map, and has sent the second.
async function disordersBehindHeldReply(app, client) {
  const name = key(client, client % USERS), write = (i) => (process.env.EQUAL ? app.incr(name) : app.rpush(name, i)).catch(() => NaN);
  const { stream } = app.connectionPool.getInstanceByKey(app.slots[new Redis.Command("get", [name]).getSlot()][0]);
  stream.pause();
  const first = write(1);
  await setTimeout(20);
  await new Promise((resolve) => app.refreshSlotsCache(resolve));
  const second = write(2);
  await setTimeout(20);
  stream.resume();
  return [(await first) > (await second), 0]; // a refusal of the first keeps the order
}

(async () => {
  const apps = [];
  for (let client = 0; client < CLIENTS; client++) {
    const app = new Redis.Cluster([{ host: "127.0.0.1", port: +process.argv[2] }]).on("error", () => {});
    await once(app, "ready");
    await Promise.all(app.nodes().map((node) => node.ping()));
    if (process.env.WARM) await Promise.all([...Array(USERS).keys()].map((user) => app.llen(key(client, user))));
    apps.push(app);
  }
  await Promise.all(apps.map(async (app, client) => {
    for (let i = 0; process.env.HELD && i < AWAITED_CALLS; i++) await app.incr(`${key(client, client % USERS)}:awaited`);
  }));
  console.log("ready");
  await once(process.stdin, "data");
  const r = { writes: CLIENTS * (process.env.HELD ? 2 : USERS * ROUNDS), wrong: 0, refused: 0 };
  for (const [client, app] of apps.entries()) {
    const [wrong, refused] = await (process.env.HELD ? disordersBehindHeldReply : disorders)(app, client);
    r.wrong += wrong;
    r.refused += refused;
  }
  console.log(JSON.stringify(r));
  process.exit(0);
})();
