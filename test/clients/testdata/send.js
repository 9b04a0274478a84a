// Sends batches through ioredis or node-redis; senders_test.go in the folder above
// describes them. Each line of input is a batch in JSON, and is answered with its outcomes as soon as it has them.

const { Command } = require("ioredis");
const { library, cluster, connect } = require("./connect");

const outcome = (promise) => promise.then((reply) => (reply === null ? "conflict" : "ok"), describe);
const describe = (error) => (error.constructor.name === "WatchError" ? "conflict" : error.message);
let pipelines = 0;

// Both libraries pipeline calls that are not awaited. ioredis has explicit pipelines too,
// which it retries in another way. Those must keep to one node, and are the only way to send a command without a key there.
async function pipeline({ client, send }, commands) {
  const slots = new Set(commands.filter((words) => words[1]).map(([, key]) => new Command("get", [key]).getSlot()));
  if (library === "ioredis" && slots.size === 1 && (commands.some((words) => !words[1]) || pipelines++ % 2)) {
    const results = await client.pipeline(commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return results.map(([error]) => error?.message ?? "ok");
  }
  return Promise.all(commands.map((words) => outcome(send(words))));
}

async function transaction({ client }, { Watch: key, Spoil: spoil, ThinkMillis: think, Commands: commands }) {
  let node = client;
  try {
    if (cluster && library === "node-redis") node = await client.getNodeClientForKey(key);
    await node.watch(key);
    if (spoil) await node.incr(key);
  } catch {
    return "unsent";
  }
  if (think) await new Promise((resolve) => setTimeout(resolve, think));
  const tx = node.multi();
  for (const words of commands) library === "ioredis" ? tx.call(...words) : tx.addCommand(words);
  return outcome(tx.exec());
}

async function answer(connection, batch) {
  const Outcomes = batch.Watch ? [await transaction(connection, batch)] : await pipeline(connection, batch.Commands);
  console.log(JSON.stringify({ ID: batch.ID, Outcomes }));
}

connect().then(async (connection) => {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) answer(connection, JSON.parse(line));
  process.exit();
});
