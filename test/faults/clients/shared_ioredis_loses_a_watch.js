// See shared_ioredis_loses_a_watch.py. Its argument is a port. It runs until it gets a line.
const Redis = require("ioredis"), { once } = require("events"), CLIENTS = 8, CALLERS = 3;
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const r = { spoilt: 0, committed: 0, refused: 0, wrong: 0 };
let ended = false;

async function connect() {
  const app = new Redis.Cluster([{ host: "127.0.0.1", port: +process.argv[2] }]).on("error", () => {});
  await once(app, "ready");
  return app;
}

// A transaction must not commit if a rival's deposit was confirmed after its WATCH.
async function checkOut(app, rival, key) {
  await app.watch(key);
  await sleep(Math.random() * 300);
  const spoilt = Math.random() < 0.5 && (await rival.incr(key)) > 0;
  r.spoilt += spoilt;
  const replies = await app.multi().set(key, 0).exec();
  if (replies && !replies[0][0]) r[spoilt ? "wrong" : "committed"]++;
}

(async () => {
  const rival = await connect(), callers = [];
  for (let client = 0; client < CLIENTS; client++) {
    const app = await connect();
    for (let caller = 0; caller < CALLERS; caller++) {
      callers.push((async () => {
        for (; !ended; await sleep(Math.random() * 500)) await checkOut(app, rival, `balance:{us-west/c${client}u${caller}}`).catch(() => r.refused++);
      })());
    }
  }
  console.log("ready");
  await once(process.stdin, "data");
  ended = true;
  await Promise.all(callers);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
