// Watches a balance, makes a deposit, and prints its node's port. Once its input has ended, it overwrites the balance
// in a transaction, and prints the outcome. The arguments are a case and a port.

const { once } = require("node:events");
const Redis = require("ioredis");

const [, , mishap, port] = process.argv;
const key = `balance:{west/${mishap}}`;
const slot = new Redis.Command("get", [key]).getSlot();
const standalone = mishap === "standalone";
const client = (standalone ? new Redis(port) : new Redis.Cluster([{ host: "127.0.0.1", port }])).on("error", () => {});
const outcome = (tx) => tx.exec().then((replies) => (replies ? "ran" : "conflict"), (error) => error.message);

async function main() {
  await client.set(key, 100);
  await client.watch(key);
  await client.incrby(key, 50);
  console.log(standalone ? port : client.slots[slot][0].split(":")[1]);
  await once(process.stdin.resume(), "end");

  if (!standalone) await new Promise((resolve) => client.refreshSlotsCache(resolve)); // as any redirect makes it
  if (mishap === "stall") await outcome(client.multi().incr(`${key}:visits`)); // as another caller might
  if (mishap === "old-map") {
    const nodes = client.nodes().map(({ options }) => `${options.host}:${options.port}`);
    client.slots[slot] = [nodes.find((node) => node !== client.slots[slot][0])];
    client.incr(`${key}:visits`).catch(() => {}); // as a transaction that comes alone is redirected
  }
  console.log(await outcome(client.multi().set(key, 70)));
  process.exit();
}

main();
