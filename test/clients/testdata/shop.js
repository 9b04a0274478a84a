// Shops through ioredis or node-redis, for the test in the folder above. Each line of
// input names a user, and is answered with that user's final balance, or with an error.

const { library, serve } = require("./connect");

function fill(client, balance, cart) {
  return library === "ioredis"
    ? client.multi().set(balance, 700, "NX").hset(cart, "kettle", 1).exec()
    : client.multi().set(balance, 700, { condition: "NX" }).hSet(cart, "kettle", 1).exec();
}

async function shop({ client, send }, user) {
  const [balance, cart, order] = ["balance", "cart", "order"].map((name) => `${name}:{${user}}`);
  await fill(client, balance, cart);
  for (let i = 0; i < 2; i++) {
    await send([
      ...(library === "ioredis" ? ["FCALL", "hs.do", "1"] : ["HS.DO"]), balance, "ONCE", "o-7", "RUN",
      "4", "HS.REQUIRE", balance, ">=", "300",
      "3", "DECRBY", balance, "300",
      "3", "SET", order, "kettle",
      "2", "DEL", cart,
    ]);
  }
  return client.get(balance);
}

serve((connection, user) => shop(connection, user).catch((error) => `error ${JSON.stringify(error.message)}`));
