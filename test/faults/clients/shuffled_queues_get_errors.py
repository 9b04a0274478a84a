"""Workers wait on 20 queues, each in an order of its own, as they do if queues have weights. Jobs must reach them promptly,
and they may get five errors at most. With --control, every worker names the queues in the same order. --valkey runs it on Valkey."""
from lib.crowd import *
import random

WORKERS, QUEUES, RATE, SECONDS = option("workers", 1000), option("queues", 20), option("rate", 100), 12
queues = ["queue:{us-west/jobs}:%d" % i for i in range(QUEUES)]


async def main(addrs, pids):
    waits, errors = [], collections.Counter()

    async def work(client):
        while True:
            reply = await client("BRPOP", *(queues if control else random.sample(queues, QUEUES)), option("timeout", 5))
            if isinstance(reply, Error):
                errors[reply] += 1
                await asyncio.sleep(1)
            elif reply:
                waits.append(time.monotonic() - float(reply[1]))

    producer, workers = await connect(addrs[0]), []
    await producer("SET", "since:{us-west/jobs}", 1)
    async for i in paced(WORKERS / 5, 5):
        workers.append(asyncio.create_task(work(await connect(addrs[i % len(addrs)]))))
    before = cpu_seconds(pids)
    await asyncio.sleep(3)
    print(f"with no jobs, the servers use {(cpu_seconds(pids) - before) / 3:.2f} cores")
    shoppers, before = Shoppers(addrs), cpu_seconds(pids)
    pushes = [producer("LPUSH", random.choice(queues), time.monotonic()) async for _ in paced(RATE, SECONDS)]
    cores = (cpu_seconds(pids) - before) / SECONDS
    pushed = sum(not isinstance(reply, Error) for reply in await asyncio.gather(*pushes))
    await asyncio.sleep(2)
    print(shoppers.stop())
    print(f"{len(waits)} of {pushed} jobs reached a worker, after {spread(waits)}; {len(pushes) - pushed} pushes refused; workers' errors {dict(errors)}; {cores:.2f} cores")
    return len(waits) == len(pushes) and quantile(waits, 0.99) < 0.6 and not shoppers.errors and errors.total() <= 5


with servers() as (addrs, pids):
    need(asyncio.run(main(addrs["us-west"], pids)), "FAILED")
