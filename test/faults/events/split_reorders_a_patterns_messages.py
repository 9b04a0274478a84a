"""A region is cut off while a shard is split. As it catches up, a new subscriber to a pattern hears a channel that has moved
from both shards. It must still get that channel's messages in order."""
import binascii, itertools
from lib.dev import *

channel = next(n for i in itertools.count() if binascii.crc_hqx((n := f"us-west/news{i}").encode(), 0) % 16384 >= 8192)
channel, done, heard = "live:{%s}" % channel, threading.Event(), []


def publish(c):
    conn = c.conn("us-west")
    for i in itertools.count():
        conn("PUBLISH", channel, f"{i} {noise(100 if switched else 60000)}")
        if done.is_set():
            return


def listen(c, i):
    with contextlib.suppress(OSError, ValueError):
        conn = c.conn("eu-north", i % 3)
        if not isinstance(conn("PSUBSCRIBE", "live:*"), Error):
            heard.append(mine := [])
            while not done.is_set():
                mine.append(int(conn._reply()[-1].split()[0]))


def shards(c, *words):
    return subprocess.run([c.binary, "shards", *words, "--addr", c.nodes("us-west")[0]["addr"]], capture_output=True, text=True).stdout


with cluster("--port", "0", "--shards", "1", "--memory", "512MiB") as c:
    switched = False
    need("stored" in shards(c, "split", "--no-wait"), "the trial is void: no split")
    threading.Thread(target=publish, args=(c,), daemon=True).start()
    until_answered(lambda: re.search("copying|catching|switching", shards(c)) or Error(), 30, "the trial is void: no copy")
    c.fault("cut", "eu-north")
    until_answered(lambda: re.search("serving|cleaning|has 2", shards(c)) or Error(), 30, "the trial is void: no switch")
    switched = True
    for region in REGIONS[:3]:
        c.fault("heal", "eu-north", region)
        c.fault("cap", "eu-north", region, "500KB")
    for i in range(120):
        threading.Thread(target=listen, args=(c, i), daemon=True).start()
        time.sleep(0.1)
    done.set()
    need(any(heard), "the trial is void: nobody heard anything")
    wrong = [h for h in heard if h != sorted(h)]
    need(not wrong, f"{len(wrong)} of {len(heard)} subscribers heard one channel out of order, such as {wrong and wrong[0][:20]}")
print("every subscriber heard the channel in order")
