// Runs a BullMQ producer and worker in one region, for the test in the folder above: standalone HOST PORT.
// "add ID" is answered with "ok" once that job is confirmed, and "completed" with the ids of those that are done.

const { Queue, Worker } = require("bullmq");

const [host, port] = process.argv.slice(3);
const options = { connection: { host, port }, prefix: "{jobs}" };
const ignore = () => {}; // each refusal and each lost connection is an event

// BullMQ counts a refusal to finish a job as a failed attempt, so the job needs some more.
const queue = new Queue("mail", { ...options, defaultJobOptions: { attempts: 100 } }).on("error", ignore);
const work = () => new Promise((done) => setTimeout(done, 200));
// A job whose worker has died is taken up again after a few seconds, in place of the default's minute.
const recovery = { lockDuration: 3000, stalledInterval: 1000, maxStalledCount: 100, runRetryDelay: 500 };
new Worker("mail", work, { ...options, ...recovery, concurrency: 2 }).on("error", ignore);

const answers = {
  add: (jobId) => queue.add("mail", {}, { jobId }).then(() => "ok"),
  completed: async () => `ok ${(await queue.getRanges(["completed"], 0, -1)).join(" ")}`,
};

(async () => {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const [verb, id] = line.split(" ");
    console.log(await answers[verb](id).catch((error) => `error ${JSON.stringify(error.message)}`));
  }
  process.exit();
})();
