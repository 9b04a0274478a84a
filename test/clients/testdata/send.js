// Sends batches through ioredis or node-redis; senders_test.go in the folder above
// describes them. Each line of input is a batch in JSON, and is answered with its outcomes as soon as it has them.

const { Command, Redis } = require("ioredis");
const { library, cluster, connect } = require("./connect");

const outcome = (promise) => promise.then((reply) => (reply === null ? "conflict" : "ok"), describe);
const describe = (error) => (error.constructor.name === "WatchError" ? "conflict" : error.message);
let pipelines = 0, underWay = 0;

// The nodes that ioredis's cluster client dropped while it was idle, and has not met again.
const droppedWhileIdle = new Set();
const address = ({ options }) => `${options.host}:${options.port}`;
const slotOf = (key) => new Command("get", [key]).getSlot();

// Each command's promise leads to the node that it was first sent to.
const firstNode = new WeakMap(), { sendCommand } = Redis.prototype;
Redis.prototype.sendCommand = function (command, stream) {
  if (!firstNode.has(command.promise)) firstNode.set(command.promise, address(this));
  return sendCommand.call(this, command, stream);
};

// Reports whether that client has just sent two commands for a key to different masters, for want of such a node.
function wentToTwoMasters(client, key, promises) {
  const [first, second] = promises.map((promise) => firstNode.get(promise));
  return first && second && first !== second && client.nodes("master").length > 1 && droppedWhileIdle.has(client.slots[slotOf(key)][0]);
}

// Both libraries pipeline calls that are not awaited. ioredis has explicit pipelines too,
// which it retries in another way. Those must keep to one node, and are the only way to send a command without a key there.
async function pipeline({ client, send }, { Commands: commands, TellsOfTwoMasters: tells }) {
  const slots = new Set(commands.filter((words) => words[1]).map(([, key]) => slotOf(key)));
  if (library === "ioredis" && slots.size === 1 && (commands.some((words) => !words[1]) || pipelines++ % 2)) {
    const results = await client.pipeline(commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return results.map(([error]) => error?.message ?? "ok");
  }
  const sent = commands.map((words) => send(words));
  return Promise.all(commands.map(async ([, key], i) => {
    const split = tells && key === commands[i + 1]?.[1] && wentToTwoMasters(client, key, sent.slice(i, i + 2));
    const result = await outcome(sent[i]);
    return split && result === "ok" ? "ok, but the next went to another master" : result;
  }));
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
  underWay++;
  const Outcomes = batch.Watch ? [await transaction(connection, batch)] : await pipeline(connection, batch);
  underWay--;
  console.log(JSON.stringify({ ID: batch.ID, Outcomes }));
}

connect().then(async (connection) => {
  if (cluster && library === "ioredis") {
    connection.client.on("-node", (node) => underWay || droppedWhileIdle.add(address(node)));
    connection.client.on("+node", (node) => droppedWhileIdle.delete(address(node)));
  }
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) answer(connection, JSON.parse(line));
  process.exit();
});
