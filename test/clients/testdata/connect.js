// Connects the client that the arguments name: ioredis|node-redis standalone|cluster HOST PORT.

const [library, mode, host, port] = process.argv.slice(2);
const cluster = mode === "cluster";
const ignore = () => {}; // both libraries report each lost connection as an event

async function connect() {
  if (library === "ioredis") {
    const Redis = require("ioredis");
    const client = (cluster ? new Redis.Cluster([{ host, port }]) : new Redis(port, host)).on("error", ignore);
    return { client, send: (words) => client.call(...words) };
  }
  const { createClient, createCluster } = require("redis");
  const url = `redis://${host}:${port}`;
  const defaults = process.env.CLIENT_NAME && { name: process.env.CLIENT_NAME };
  const client = cluster ? createCluster({ rootNodes: [{ url }], defaults }) : createClient({ url });
  await client.on("error", ignore).connect();
  return { client, send: (words) => (cluster ? client.sendCommand(words[1], false, words) : client.sendCommand(words)) };
}

// serve prints an answer to each line of input.
async function serve(answer) {
  const connection = await connect();
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    console.log(await answer(connection, line));
  }
  process.exit();
}

module.exports = { library, cluster, connect, serve };
