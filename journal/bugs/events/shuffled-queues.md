# Workers that shuffled their queues got errors

**Found by** a model, trying Sidekiq's habit of naming its queues in a new order each time. 1,000 workers in `BRPOP` on 20 queues got 125 to 150 errors in 14 s from a healthy cluster. On 270 queues, with a timeout of 2 s, they got thousands.

**Cause.** A client with over four keys has [one read for them all](waiters-with-several-keys.md), which clients share only if they name the same keys in the same order. So each worker had a read of its own, and each job woke them all. Sorting the keys cured only the first case. A read that called several workers had each but the first check its keys one by one, [in case it would take an earlier one's job](later-waiter-takes-an-earlier-job.md). That was up to 128 reads in a row, and each key that had a job then began a read of its own.

**Fix.** The shared read names its keys in sorted order. A waiter does not stand back for those who were called together with it, as the read had counted something for each.

| 100 jobs a second | Errors | A job's wait, p50 and p99 | Cores of six nodes, and with no jobs |
|---|--:|--:|--:|
| 20 queues | 0 | 66; 73 ms | 0.69; 0.47 |
| 270 queues | 0 | 67; 93 ms | 1.49; 1.08 |

Those are single runs, on two regions 60 ms apart. Valkey had needed 0.18 cores for the second. Here each wait that times out runs twice over all its keys, once at the home.

**Tests.** `TestWaitersThatShuffleTheirKeysShareOneRead` and `clients/shuffled_queues_get_errors.py`.

## A pop that a rival forestalled

On busier cores the workers still got up to 15 errors in a run: `the timeout has passed, and there was no time for a last attempt`.

**Cause.** Each node calls the worker that has waited longest, which is the next to time out. Only one of them gets the job. The others' pops take as long as a write, and may so end over 0.1 s after the timeout. If another job had come by then, it was [too late for a last pop](last-pop-is-short-of-time.md). Only a wait's first pop could stand for the last, and that was too old.

**Fix.** The latest pop that found nothing can, within the same 1.5 s of its start. One that was refused cannot.

**Test.** `TestAPopThatARivalForestalledStandsForTheLast`.

| Workers' errors in each run, beside other work | Before | After |
|---|---|---|
| 20 queues, four cores | 0, 0, 0 | 0, 0, 0 |
| 270 queues, four cores | 3, 1 | 0, 0, 0 |
| 270 queues, two cores | 2, 128 and over 500 | 0, 97 and over 490 |

A third run of the earlier build on four cores is left out, as its nodes stood still for seconds. **Two cores are too few for 270 queues.** The six nodes then want 1.8 cores, and most errors are refusals for overload.
