// A Node.js client on its defaults. Arguments: package, standalone|cluster, port, name, ms of synchronous work in a row. It stops at the end of its input.
// It sends RPUSHes of rising numbers to four lists without waiting for each, and then compares the lists with the replies.
const [lib, mode, port, name, stall] = process.argv.slice(2);
const L = require(lib), ca = process.env.CA && require("fs").readFileSync(process.env.CA);
const auth = ca ? { username: "shop", password: "correct-horse" } : {};
const sleep = (ms) => new Promise((go) => setTimeout(go, ms));
const work = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
async function connect() {
  if (lib.startsWith("io")) {
    const o = { ...auth, ...(ca && { tls: { ca } }) };
    const c = mode == "cluster" ? new L.Cluster([{ host: "127.0.0.1", port: +port }], { redisOptions: o }) : new L({ host: "127.0.0.1", port: +port, ...o });
    c.on("error", () => {});
    await c.ping();
    return { push: (k, v) => c.rpush(k, v), all: (k) => c.lrange(k, 0, -1) };
  }
  const o = { ...auth, socket: ca ? { tls: true, ca } : {} }, url = `redis${ca ? "s" : ""}://127.0.0.1:${port}`;
  const c = mode == "cluster" ? L.createCluster({ rootNodes: [{ url }], defaults: o }) : L.createClient({ url, ...o });
  await c.on("error", () => {}).connect();
  return { push: (k, v) => c.rPush(k, "" + v), all: (k) => c.lRange(k, 0, -1) };
}
let running = true;
process.stdin.on("end", () => (running = false)).resume();
(async () => {
  const c = await connect(), key = (i) => `log:{west/${name}-${i % 4}}`, outcome = [], errors = {}, calls = [], at = [];
  const send = () => {
    const i = outcome.push("pending") - 1;
    at.push(Date.now());
    calls.push(c.push(key(i), i).then(() => (outcome[i] = "ok"), (e) => { outcome[i] = e.message; errors[e.message.slice(0, 50)] = (errors[e.message.slice(0, 50)] || 0) + 1; }));
  };
  while (running) {
    send();
    for (const end = Date.now() + +stall; Date.now() < end; work(5)) send();
    await sleep(4);
  }
  await Promise.race([Promise.all(calls), sleep(8000)]);
  const r = { sent: outcome.length, pending: outcome.filter((o) => o == "pending").length, twice: 0, lost: 0, refusedRan: 0, overtaken: 0, errors }, seen = new Set();
  for (let k = 0; k < 4; k++) {
    let top = -1;
    for (const i of (await Promise.race([c.all(key(k)).catch(() => (r.stranded = true, [])), sleep(3000).then(() => (r.stranded = true, []))])).map(Number)) {
      if (seen.has(i)) r.twice++;
      else if (i < top && outcome[i] == "ok") r.overtaken++, r.example ??= `${i} behind ${top}, sent ${at[top] - at[i]} ms later`;
      seen.add(i), top = Math.max(top, i);
      if (outcome[i].startsWith("TRYAGAIN")) r.refusedRan++;
    }
  }
  if (!r.stranded) r.lost = outcome.filter((o, i) => o == "ok" && !seen.has(i)).length;
  console.log(JSON.stringify(r));
  process.exit(0);
})();
