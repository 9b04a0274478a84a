// See ioredis_timer_turns_back.py.
const [lib, ...ports] = process.argv.slice(2);
const Redis = require(lib);
(async () => {
  const app = new Redis.Cluster(ports.map((p) => ({ host: "127.0.0.1", port: Number(p) })), { slotsRefreshInterval: 1000 });
  app.on("error", () => {});
  const key = `balance:{west/${lib}}`;
  await app.set("warm", 1);
  const slot = await app.cluster("KEYSLOT", key), own = app.slots[slot][0].split(":")[1];
  const other = process.env.VALKEY ? app.duplicate() : new Redis(Number(ports.find((p) => p % 10000 !== own % 10000)), "127.0.0.1");
  console.log(own);
  const r = { flips: 0, checkouts: 0, unguarded: 0, errors: 0 };
  let last = app.slots[slot][0];
  app.on("refresh", () => { if (app.slots[slot][0] !== last) { r.flips++; last = app.slots[slot][0]; } });
  for (const end = Date.now() + 22000; Date.now() < end; ) {
    try {
      await app.watch(key);
      const seen = Number(await app.get(key));
      await other.incrby(key, 100);
      if (process.env.PAUSE_MS) await new Promise((go) => setTimeout(go, +process.env.PAUSE_MS));
      r.checkouts++;
      if (await app.multi().set(key, seen - 1).exec()) r.unguarded++;
    } catch { r.errors++; }
  }
  console.log(JSON.stringify(r));
  process.exit(0);
})();
