// Has ioredis guard a key under keyPrefix, for a write to that key and to another, then with FCALL, and prints what each then holds.
// Its arguments are HOST PORT.

const Redis = require("ioredis");
const [host, port] = process.argv.slice(2);

async function main() {
  const client = new Redis(port, host, { keyPrefix: "app:" });
  const key = "order:{u42}";
  await client.set(key, "first");
  await client.multi().call("HS.REQUIRE", key, "MISSING").set(key, "second").exec().catch(() => {});
  console.log(await client.get(key));
  await client.multi().call("HS.REQUIRE", key, "MISSING").set("gift:{u42}", "sent").exec().catch(() => {});
  console.log(await client.get("gift:{u42}"));
  await client.multi().fcall("hs.require", 1, key, "MISSING").set("card:{u42}", "sent").exec().catch(() => {});
  await client.multi().fcall("hs.require", 1, key, "IS", "first").set("note:{u42}", "sent").exec();
  console.log(await client.get("card:{u42}"), await client.get("note:{u42}"));
  client.disconnect();
}

main();
