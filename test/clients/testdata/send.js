// Sends batches through ioredis or node-redis; senders_test.go in the folder above
// describes them. Each line of input is a batch in JSON, and is answered with its outcomes.

const { library, cluster, serve } = require("./connect");

const outcome = (promise) => promise.then((reply) => (reply === null ? "conflict" : "ok"), describe);
const describe = (error) => (error.constructor.name === "WatchError" ? "conflict" : error.message);
let pipelines = 0;

// Both libraries pipeline calls that are not awaited. ioredis has explicit pipelines too,
// which it retries in another way.
async function pipeline({ client, send }, commands) {
  if (library === "ioredis" && pipelines++ % 2) {
    const results = await client.pipeline(commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return results.map(([error]) => error?.message ?? "ok");
  }
  return Promise.all(commands.map((words) => outcome(send(words))));
}

async function transaction({ client }, key, spoil, commands) {
  let node = client;
  if (cluster && library === "node-redis") node = await client.getNodeClientForKey(key);
  try {
    await node.watch(key);
    if (spoil) await node.incr(key);
  } catch {
    return "unsent";
  }
  const tx = node.multi();
  for (const words of commands) library === "ioredis" ? tx.call(...words) : tx.addCommand(words);
  return outcome(tx.exec());
}

serve(async (connection, line) => {
  const { Watch, Spoil, Commands } = JSON.parse(line);
  return JSON.stringify(Watch ? [await transaction(connection, Watch, Spoil, Commands)] : await pipeline(connection, Commands));
});
