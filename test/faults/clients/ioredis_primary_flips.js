// See ioredis_primary_flips.py.
const [lib, port, ping] = process.argv.slice(2);
const Redis = require(lib);
const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
(async () => {
  const options = lib === "ioredis4" ? {} : { slotsRefreshInterval: Number(process.env.REFRESH_MS || 1000) };
  const app = new Redis.Cluster([{ host: "127.0.0.1", port: Number(port) }], options);
  const other = new Redis(Number(port), "127.0.0.1");
  app.on("error", () => {});
  other.on("error", () => {});
  await app.set("warm", 1);
  if (ping === "ping") await Promise.all(app.nodes().map((n) => n.ping()));
  console.log(app.slots[100][0].split(":")[1]);
  await new Promise((r) => process.stdin.once("data", r));
  const r = { flips: 0, checkouts: 0, unguarded: 0, writes: 0, outOfOrder: 0, errors: 0 };
  let last = app.slots[100][0], going = true;
  app.on("refresh", () => { if (app.slots[100][0] !== last) { r.flips++; last = app.slots[100][0]; } });
  const checkouts = (async () => {
    const key = `balance:{west/${lib}${ping}}`;
    while (going) {
      try {
        await app.watch(key);
        const seen = Number(await app.get(key));
        await other.incrby(key, 100); // confirmed before the EXEC, which must therefore fail
        r.checkouts++;
        if (await app.multi().set(key, seen - 1).exec()) r.unguarded++;
      } catch { r.errors++; }
    }
  })();
  const sent = [];
  for (const end = Date.now() + 1000 * Number(process.env.SECONDS_ || 20); Date.now() < end; await sleep(1)) {
    const i = r.writes++;
    sent.push(app.rpush(`log${i >> 9}:{west/l${lib}${ping}}`, i).then((n) => { if (n !== (i & 511) + 1) r.outOfOrder++; }, () => r.errors++));
  }
  going = false;
  await Promise.all([checkouts, ...sent]);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
