// See idle_ioredis_gets_two_masters.py. It prints a port that is to be stopped, and is then idle until it gets a line.
const Redis = require("ioredis"), { once } = require("events"), CLIENTS = 8, READS = 24, PAIRS = 100;
const r = { pairs: 0, split: 0, refused: 0, wrong: 0, wrongUnsplit: 0 };

// Notes where each command is first sent.
const firstPort = new WeakMap(), send = Redis.prototype.sendCommand;
Redis.prototype.sendCommand = function (command, stream) {
  if (!firstPort.has(command.promise)) firstPort.set(command.promise, this.options.port);
  return send.call(this, command, stream);
};

async function writePair(app, key) {
  const pair = [app.rpush(key, 1), app.rpush(key, 2)];
  const [first, second] = await Promise.all(pair.map((push) => push.catch(() => NaN)));
  const split = firstPort.get(pair[0]) !== firstPort.get(pair[1]);
  r.pairs++;
  r.split += split;
  r.refused += Number.isNaN(first + second);
  r.wrong += first > second;
  r.wrongUnsplit += first > second && !split;
}

// One caller reads until it is redirected. Others write at the start, and again while the client is fetching its next map.
async function work(app, client) {
  const writes = [];
  const write = () => {
    for (let i = 0; i < PAIRS; i++) writes.push(writePair(app, `{west/c${client}u${writes.length}}`));
  };
  let fetched = false;
  const writeAmidFetch = () => (app.isRefreshing ? write() : fetched || setImmediate(writeAmidFetch));
  app.once("refresh", () => (fetched = true));
  write();
  writeAmidFetch();
  for (let user = 0; !fetched && user < READS; user++) await app.get(`{west/reader${user}}`);
  fetched = true;
  await Promise.all(writes);
}

(async () => {
  const apps = [];
  for (let client = 0; client < CLIENTS; client++) {
    apps.push(new Redis.Cluster([{ host: "127.0.0.1", port: +process.argv[2] }]).on("error", () => {}));
    await Promise.all(Array.from({ length: READS }, (_, user) => apps[client].get(`{west/reader${user}}`)));
  }
  // On Homestead, that is a leader other than the one master. On Valkey it is the seed.
  const [spare] = apps[0].nodes("slave").filter((node) => node.status === "ready");
  console.log(spare?.options.port ?? process.argv[2]);
  await once(process.stdin, "data");
  for (const [client, app] of apps.entries()) await work(app, client);
  console.log(JSON.stringify(r));
  process.exit(0);
})();
