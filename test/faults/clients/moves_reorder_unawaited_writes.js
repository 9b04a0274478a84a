// See moves_reorder_unawaited_writes.py. Its argument is a port. It runs until it gets a line.
const Redis = require("ioredis"), { once } = require("events"), CLIENTS = 4, USERS = 12;
const r = { writes: 0, refused: 0, wrong: 0 };
let ended = false;

// Each user's confirmed pushes must have found ever longer lists.
async function write(app, client) {
  const sent = Array.from({ length: USERS }, () => []);
  for (let i = 0; !ended; i++) {
    sent[i % USERS].push(app.rpush(`list:{us-west/c${client}u${i % USERS}}`, i).catch(() => NaN));
    if (i % 2) await new Promise((done) => setTimeout(done, 4));
  }
  for (const pushes of sent) {
    const lengths = (await Promise.all(pushes)).filter((n) => !Number.isNaN(n));
    r.writes += pushes.length;
    r.refused += pushes.length - lengths.length;
    r.wrong += lengths.filter((n, i) => n <= lengths[i - 1]).length;
  }
}

(async () => {
  const writers = [];
  for (let client = 0; client < CLIENTS; client++) {
    const app = new Redis.Cluster([{ host: "127.0.0.1", port: +process.argv[2] }]).on("error", () => {});
    await once(app, "ready");
    writers.push(write(app, client));
  }
  console.log("ready");
  await once(process.stdin, "data");
  ended = true;
  await Promise.all(writers);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
