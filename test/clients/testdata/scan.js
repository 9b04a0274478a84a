// Scans through a cluster client, for the test in the folder above. Each line of input is a pattern, and is answered
// with the keys that the library's usual scan gives, or with its error.

const { library, serve } = require("./connect.js");

async function scan({ client }, match) {
  const keys = [];
  const scans =
    library === "ioredis" ? client.nodes("master").map((node) => node.scanStream({ match })) : [client.scanIterator({ MATCH: match })];
  for (const pages of scans) {
    for await (const page of pages) keys.push(...page);
  }
  return keys.join(" ");
}

serve(async (connection, match) => {
  await connection.client.ping(); // which waits for ioredis's map
  return scan(connection, match).catch((error) => error.message);
});
