// A Socket.IO server with one of its three Redis adapters, and one browser: classic|sharded|streams standalone|cluster HOST PORT.
// "emit TEXT" broadcasts, and "heard" lists what the browser has got.

const { Server } = require("socket.io");
const { createAdapter, createShardedAdapter } = require("@socket.io/redis-adapter");
const streams = require("@socket.io/redis-streams-adapter");
const Redis = require("ioredis");

const [adapter, mode, host, port] = process.argv.slice(2);
const redis = () => (mode === "cluster" ? new Redis.Cluster([{ host, port }], { shardedSubscribers: true }) : new Redis(port, host)).on("error", () => {});
process.on("unhandledRejection", console.error); // no adapter catches a PUBLISH that is refused
const adapters = {
  classic: () => createAdapter(redis(), redis()),
  sharded: () => createShardedAdapter(redis(), redis()),
  streams: () => streams.createAdapter(redis()),
};

const http = require("node:http").createServer().listen(0, "127.0.0.1", async () => {
  const io = new Server(http, { adapter: adapters[adapter]() });
  const heard = [];
  const browser = require("socket.io-client").io(`http://127.0.0.1:${http.address().port}`).on("news", (text) => heard.push(text));
  await new Promise((connected) => browser.on("connect", connected));
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const [verb, text] = line.split(" ");
    if (verb === "emit") io.emit("news", text);
    console.log(heard.join(" "));
  }
  process.exit();
});
