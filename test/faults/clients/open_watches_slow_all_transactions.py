"""3,000 pooled connections of ioredis have each sent a WATCH, and gone no further, as after an early return with no UNWATCH.
Other users' transactions must cost what they did before. With --control those connections have sent UNWATCH too."""
from lib.crowd import *

need_node("ioredis")
SECONDS, IDLE = 8, option("idle", 3000)


def cost(c, addr, label):
    before = c.total("peer_sent_bytes_total"), cpu_seconds(n["pid"] for n in c.nodes())
    times, errors = ioredis_checkouts(addr, "watch", SECONDS)
    sent, cpu = (c.total("peer_sent_bytes_total") - before[0]) / len(times), (cpu_seconds(n["pid"] for n in c.nodes()) - before[1]) / len(times)
    print(f"{label}: {sent / 1000:.0f} kB between nodes and {1000 * cpu:.1f} ms of processor for each of {len(times)} checkouts; {spread(times)}; errors {errors}")
    return sent


async def main(c, addr):
    first, pool = cost(c, addr, "before"), []

    async def leave(i):
        pool.append(client := await connect(addr, ("ioredis", "6.2.0")))
        need(await client("WATCH", "balance:{us-west/other%d}" % i) == "OK", "the trial is void: a WATCH was refused")
        if control:
            await client("UNWATCH")
    for start in range(0, IDLE, 100):
        await asyncio.gather(*map(leave, range(start, start + 100)))
    return cost(c, addr, "beside them") < 2 * first


with regions(2) as c:
    need(asyncio.run(main(c, c.nodes("us-west")[0]["addr"])), "FAILED")
