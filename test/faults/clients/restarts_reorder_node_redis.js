// A node-redis cluster client on its defaults, for restarts_reorder_node_redis.py. Its argument is a node's address. It appends rising numbers
// to some lists without waiting for replies, and stops at the end of its input.
const client = require("redis").createCluster({ rootNodes: [{ url: `redis://${process.argv[2]}` }] }).on("error", () => {});
let running = true;
process.stdin.on("end", () => (running = false)).resume();
(async () => {
  await client.connect();
  const calls = [];
  for (let n = 0; running; await new Promise((go) => setTimeout(go, 2)))
    for (let user = 0; user < 4; user++) calls.push(client.rPush(`list:{us-west/u${user}}`, String(n++)).then(() => 0, () => 1));
  const errors = (await Promise.all(calls)).reduce((a, b) => a + b);
  console.log(`${calls.length} writes, ${errors} errors`);
  process.exit();
})();
