// Shops through ioredis or node-redis, for the test in the folder above.
//
// Usage: shop.js ioredis|node-redis standalone|cluster HOST PORT. Each line of
// input names a user, and is answered with that user's final balance, or with
// an error.

const readline = require("node:readline");

const [library, mode, host, port] = process.argv.slice(2);
const ignore = () => {}; // both libraries report each lost connection as an event

const libraries = {
  async ioredis() {
    const Redis = require("ioredis");
    const client = mode === "cluster" ? new Redis.Cluster([{ host, port }]) : new Redis(port, host);
    client.on("error", ignore);
    return {
      client,
      fill: (balance, cart) => client.multi().set(balance, 700, "NX").hset(cart, "kettle", 1).exec(),
      send: (words) => client.call(...words),
    };
  },

  async "node-redis"() {
    const { createClient, createCluster } = require("redis");
    const url = `redis://${host}:${port}`;
    const client = mode === "cluster" ? createCluster({ rootNodes: [{ url }] }) : createClient({ url });
    await client.on("error", ignore).connect();
    return {
      client,
      fill: (balance, cart) => client.multi().set(balance, 700, { condition: "NX" }).hSet(cart, "kettle", 1).exec(),
      send: (words) => (mode === "cluster" ? client.sendCommand(words[1], false, words) : client.sendCommand(words)),
    };
  },
};

async function shop({ client, fill, send }, user) {
  const [balance, cart, order] = ["balance", "cart", "order"].map((name) => `${name}:{${user}}`);
  await fill(balance, cart);
  for (let i = 0; i < 2; i++) {
    await send([
      "HS.DO", balance, "ONCE", "o-7", "RUN",
      "4", "HS.REQUIRE", balance, ">=", "300",
      "3", "DECRBY", balance, "300",
      "3", "SET", order, "kettle",
      "2", "DEL", cart,
    ]);
  }
  return client.get(balance);
}

async function main() {
  const connection = await libraries[library]();
  for await (const user of readline.createInterface({ input: process.stdin })) {
    console.log(await shop(connection, user).catch((error) => `error ${JSON.stringify(error.message)}`));
  }
  process.exit();
}

main();
