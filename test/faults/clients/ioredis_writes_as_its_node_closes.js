// See ioredis_writes_as_its_node_closes.py. It prints its key's port, and is then busy until it can read a byte of input.
const Redis = require("ioredis"), fs = require("fs");
(async () => {
  const app = new Redis.Cluster([{ host: "127.0.0.1", port: +process.argv[2] }]).on("error", () => {});
  let key, node, user = 0;
  do {
    key = `log:{west/u${user++}}`;
    const slot = await app.cluster("KEYSLOT", key);
    [node] = app.slots[slot];
  } while (app.nodes("master").every((master) => node.endsWith(`:${master.options.port}`)));
  await app.del(key);
  fs.writeSync(1, node.split(":")[1] + "\n");
  fs.readSync(0, Buffer.alloc(1));
  const sent = [];
  for (let i = 0; i < 50; i++) {
    sent.push(app.rpush(key, i));
    await new Promise((go) => setTimeout(go, 4));
  }
  await Promise.all(sent);
  console.log(JSON.stringify((await app.lrange(key, 0, -1)).map(Number)));
  process.exit(0);
})();
