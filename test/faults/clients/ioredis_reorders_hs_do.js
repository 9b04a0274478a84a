// ioredis's cluster client on its defaults. Each pair is sent in order, and then awaited together.
const Redis = require("ioredis");
const [port, mode] = process.argv.slice(2), seed = { host: "127.0.0.1", port: +port };
(async () => {
  const c = mode == "standalone" ? new Redis(seed) : new Redis.Cluster([seed]);
  await c.ping();
  // HS.DO itself must either keep its order, or be refused. FCALL is then the way to send it.
  const refused = await c.call("HS.DO", "k", "RUN", 2, "GET", "k").then(() => false, (error) => error.message.includes("FCALL"));
  const hsDo = refused ? ["FCALL", "hs.do", 1] : ["HS.DO"];
  let reversed = 0, missed = 0;
  for (let i = 0; i < 60; i++) {
    const order = `order:{us-west/u${i}}`, balance = `balance:{us-west/u${i}}`;
    const run = (id, ...words) => mode == "control" ? c.call(...words) : c.call(...hsDo, words[1], "ONCE", id, "RUN", words.length, ...words);
    await Promise.all([run("a", "SET", order, "paid"), run("b", "SET", order, "shipped")]);
    reversed += await c.get(order) != "shipped";
    missed += (await Promise.all([run("c", "INCRBY", balance, 500), c.get(balance)]))[1] != "500";
  }
  console.log(`of 60 users, ${reversed} ended with the earlier write, and ${missed} GETs missed the write before them`);
  process.exit(reversed + missed ? 1 : 0);
})();
