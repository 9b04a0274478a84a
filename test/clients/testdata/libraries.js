// Uses stock libraries, for the test in the folder above: standalone|cluster HOST PORT.
// Each line of input names a case, and is answered with "ok" or an error.

const assert = require("node:assert");
const express = require("express");
const Redis = require("ioredis");
const { createClient, createCluster } = require("redis");

const [mode, host, port] = process.argv.slice(2);
const cluster = mode === "cluster";
const url = `redis://${host}:${port}`;

const nodeRedis = () => (cluster ? createCluster({ rootNodes: [{ url }] }) : createClient({ url })).connect();
const ioredis = (options = {}) =>
  cluster ? new Redis.Cluster([{ host, port }], { redisOptions: options }) : new Redis(port, host, options);

// site serves one page behind some middleware, and returns its address.
const site = (middleware, page) =>
  new Promise((done) => {
    const server = express().use(middleware).get("/", page).listen(0, "127.0.0.1", () => done(`http://127.0.0.1:${server.address().port}/`));
  });

const cases = {
  async "connect-redis"() {
    const store = new (require("connect-redis").RedisStore)({ client: await nodeRedis() });
    const sessions = require("express-session")({ store, secret: "k", resave: false, saveUninitialized: false });
    const address = await site(sessions, (request, response) => response.send((request.session.user ??= `u${Math.random()}`)));
    const first = await fetch(address);
    const [user, cookie] = [await first.text(), first.headers.get("set-cookie").split(";")[0]];
    assert.equal(await (await fetch(address, { headers: { cookie } })).text(), user);
  },

  async "rate-limit-redis"() {
    const client = await nodeRedis();
    const sender = cluster
      ? { sendCommandCluster: ({ key, isReadOnly, command }) => client.sendCommand(key, isReadOnly, command) }
      : { sendCommand: (...words) => client.sendCommand(words) };
    const store = new (require("rate-limit-redis").RedisStore)({ prefix: mode, ...sender });
    const address = await site(require("express-rate-limit").rateLimit({ store, limit: 2, windowMs: 600_000 }), (_, response) => response.send(""));
    for (const status of [200, 200, 429]) {
      const response = await fetch(address);
      assert.equal(response.status, status, await response.text());
    }
  },

  async "rate-limiter-flexible"() {
    const limiter = new (require("rate-limiter-flexible").RateLimiterRedis)({ storeClient: ioredis(), points: 1, duration: 600 });
    await limiter.consume(mode);
    await assert.rejects(limiter.consume(mode), (refusal) => refusal.remainingPoints === 0);
  },

  async redlock() {
    const locks = new (require("redlock"))([ioredis()], { retryCount: 0 });
    for (let i = 0; i < 2; i++) {
      const lock = await locks.lock(`redlock:{${mode}}`, 600_000);
      await assert.rejects(locks.lock(`redlock:{${mode}}`, 600_000));
      await (await lock.extend(600_000)).unlock();
    }
  },

  async "redis-semaphore"() {
    const { Mutex, Semaphore } = require("redis-semaphore");
    const [client, options] = [ioredis(), { acquireAttemptsLimit: 1, lockTimeout: 600_000 }];
    for (const make of [() => new Mutex(client, mode, options), () => new Semaphore(client, mode, 1, options)]) {
      const first = make();
      await first.acquire();
      assert.equal(await make().tryAcquire(), false);
      await first.release();
      assert.equal(await make().tryAcquire(), true);
    }
  },

  async bullmq() {
    const { FlowProducer, Queue, QueueEvents, Worker } = require("bullmq");
    const options = () => ({ connection: ioredis({ maxRetriesPerRequest: null }), prefix: `{jobs-${mode}}` });
    const [queue, events] = [new Queue("mail", options()), new QueueEvents("mail", { ...options(), lastEventId: "0" })];
    await events.waitUntilReady();
    const work = async (job) => {
      assert.ok(job.attemptsMade >= (job.data.failures ?? 0));
      return Object.values(await job.getChildrenValues()).reduce((sum, n) => sum + n, job.data.order);
    };
    new Worker("mail", work, options());
    const child = { name: "child", queueName: "mail", data: { order: 3 } };
    const jobs = [
      await queue.add("delayed", { order: 7 }, { delay: 300 }),
      await queue.add("retried", { order: 7, failures: 1 }, { attempts: 2, priority: 5 }),
      (await new FlowProducer(options()).add({ name: "parent", queueName: "mail", data: { order: 4 }, children: [child] })).job,
    ];
    for (const job of jobs) assert.equal(await job.waitUntilFinished(events), 7);
    assert.equal(await queue.getCompletedCount(), 4);
  },
};

(async () => {
  for await (const name of require("node:readline").createInterface({ input: process.stdin })) {
    console.log(await cases[name]().then(() => "ok", (error) => `error ${JSON.stringify(error.stack ?? error)}`));
  }
  process.exit();
})();
