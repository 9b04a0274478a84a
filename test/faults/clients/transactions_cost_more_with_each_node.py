"""A region gains 21 standby nodes, which have no data and no client. The same transactions of ioredis's cluster client must cost
what they did before. With --control the client makes the same write in a script."""
from lib.crowd import *

need_node("ioredis")
KIND, SECONDS = "script" if control else option("kind", "multi"), 10


def cost(c):
    """Returns the frames between nodes for each checkout, beyond those of an idle cluster."""
    def meter(work):
        read = lambda: (time.monotonic(), c.total("peer_sent_frames_total"), cpu_seconds(n["pid"] for n in c.nodes()))
        before, result = read(), work()
        return result, [after - first for first, after in zip(before, read())]
    _, idle = meter(lambda: time.sleep(5))
    (times, errors), busy = meter(lambda: ioredis_checkouts(c.nodes("us-west")[0]["addr"], KIND, SECONDS))
    frames, cpu = ((busy[i] - idle[i] * busy[0] / idle[0]) / len(times) for i in (1, 2))
    print(f"{len(c.nodes('us-west'))} nodes in the region: {frames:.0f} frames and {1000 * cpu:.1f} ms of processor for each of {len(times)} checkouts; {spread(times)}; errors {errors}")
    return frames


with regions(2) as c:
    small = cost(c)
    for _ in range(option("standbys", 21)):
        c.fault("spawn", "us-west")
    time.sleep(10)
    need(cost(c) < 1.5 * small, "FAILED")
