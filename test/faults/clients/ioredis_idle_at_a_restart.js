// An ioredis cluster client on its defaults, for ioredis_idle_at_a_restart.py. Arguments: package and port.
// It prints the port of its node, idles until a line comes, and then runs watched transactions and unawaited writes.
const [lib, port] = process.argv.slice(2), Redis = require(lib);
const client = new Redis.Cluster([{ host: "127.0.0.1", port: +port }]);
let errors = 0;
client.on("error", () => errors++);
(async () => {
  await client.set(`warm:{west/${lib}}`, 1);
  console.log(client.slots[await client.cluster("KEYSLOT", `{west/${lib}}`)][0].split(":")[1]);
  await new Promise((go) => process.stdin.once("data", go));
  const other = new Redis(+port), r = { transactions: 30, unguarded: 0, pairs: 30, missedOwnWrite: 0, oldValueWon: 0 };
  for (let i = 0; i < r.transactions; i++) {
    const key = `balance:{west/${lib}}:${i}`;
    await other.set(key, 100);
    await client.watch(key);
    const balance = +(await client.get(key));
    await other.incrby(key, 1000); // a deposit, which must fail the transaction
    if (await client.multi().set(key, balance - 10).exec()) r.unguarded++, (r.balance = await other.get(key));
  }
  for (let i = 0; i < r.pairs; i++) {
    const key = `cart:{west/${lib}}:${i}`;
    const [, , seen] = await Promise.all([client.set(key, "old"), client.set(key, "new"), client.get(key)]);
    r.missedOwnWrite += seen != "new";
    r.oldValueWon += (await other.get(key)) != "new";
  }
  console.log(JSON.stringify({ ...r, errors, masters: client.nodes("master").length }));
  process.exit(0);
})();
