"""A cut-off region answers `TRYAGAIN: this region is cut off from the others`, even if the cut is one-way.

The region hears the others and cannot answer, while its stand-in takes writes. With --control the cut is in both directions."""
from lib.dev import *

with cluster("--port", "0", "--shards", "3", "--memory", "128MiB") as c:
    c.await_ready()
    keys, done = [f"k{{us-west/u{i}}}" for i in range(12)], threading.Event()
    c.conn("us-west").load(("SET", k, 1) for k in keys)

    def write():
        conn = c.conn("us-east")
        while not done.is_set():
            conn.pipeline([("INCR", f"other{{us-west/v{i}}}") for i in range(12)])

    writer = threading.Thread(target=write)
    writer.start()
    c.fault("cut" if "--control" in sys.argv else "cut-from", "us-west")
    time.sleep(7)
    answers = [timed_ms(lambda: c.conn("us-west", i % 3)(*command)) for i, k in enumerate(keys[:3]) for command in (("GET", k), ("SET", k, 2))]
    done.set()
    writer.join()
    print(*(f"{ms:5.0f} ms  {reply}" for reply, ms in answers), sep="\n")
    wrong = sum("cut off from the others" not in str(reply) for reply, _ in answers)
    print(f"{wrong} of {len(answers)} answers did not say that the region is cut off; the slowest took {max(ms for _, ms in answers):.0f} ms")
    sys.exit(wrong > 0)
