// Has ioredis guard and send under keyPrefix, by the commands' own names and then with FCALL, and prints what the keys then hold.
// Its arguments are HOST PORT.

const Redis = require("ioredis");
const [host, port] = process.argv.slice(2);

async function main() {
  const client = new Redis(port, host, { keyPrefix: "app:" });
  const key = "order:{u42}";
  const ignore = () => {};
  await client.set(key, "first");
  await client.multi().call("HS.REQUIRE", key, "MISSING").set(key, "second").exec().catch(ignore);
  await client.multi().call("HS.REQUIRE", key, "MISSING").set("gift:{u42}", "sent").exec().catch(ignore);
  await client.multi().set("gift:{u42}", "sent").call("HS.SEND", "RPUSH", "gifts:{u7}", "lost").exec().catch(ignore);
  console.log(await client.get(key), await client.get("gift:{u42}"));
  await client.multi().fcall("hs.require", 1, key, "MISSING").set("card:{u42}", "sent").exec().catch(ignore);
  await client.multi().fcall("hs.require", 1, key, "IS", "first").set("note:{u42}", "sent").fcall("hs.send", 1, "gifts:{u7}", "RPUSH", "kettle").exec();
  console.log(await client.get("card:{u42}"), await client.get("note:{u42}"), (await client.blpop("gifts:{u7}", 60))?.[1]);
  client.disconnect();
}

main();
