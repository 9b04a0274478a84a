"""A member returns from behind the log with one flipped bit in a table. Its leader has one too. No other node is running.

"The damaged data is deleted only once what replaces it has arrived", so the member must keep its data.
  --control  leaves the member's flipped bit out
  --history  puts it in one order instead, which the leader could supply. That races with the forfeit."""
import glob
from lib.real import *


def flip(pattern):
    with open(path := max(glob.glob(pattern), key=os.path.getsize), "r+b") as f:
        f.seek(at := os.path.getsize(path) // 4)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 4]))


with real(regions=("west", "east"), shards=1, top='kept_log = "16MiB"') as c:
    leader, third, member = c.regions["west"]
    conn, folder = c.conn(leader), lambda n: c.data(n) + "/store/00000/"
    log, size = lambda n: open(f"{c.dir}/{n}.log").read(), lambda n: sum(map(os.path.getsize, glob.glob(folder(n) + "*"))) >> 10
    conn.load(("SET", f"balance{{west/u{i}}}", os.urandom(8).hex()) for i in range(20_000))
    conn.load((("SET", f"order{i}{{west/u{i}}}", os.urandom(25_000).hex()) for i in range(1000)), 40)
    time.sleep(3)
    c.stop(member)
    conn.load((("SET", f"cart{{west/u{i % 50}}}", os.urandom(25_000).hex()) for i in range(3600)), 40)  # until the log has moved on
    time.sleep(4)
    c.stop(*c.regions["east"], third)
    c.stop(leader)
    flip(folder(leader) + "*.sst")
    if "--control" not in sys.argv:
        flip(folder(member) + ("*.history" if "--history" in sys.argv else "*.sst"))
    had = size(member)
    c.start(member)
    time.sleep(2)
    c.conn(member)("HS.ADMIN", "DIGEST")  # which finds the bit, as its scrub would
    c.start(leader)
    time.sleep(2)
    c.conn(leader)("HS.ADMIN", "DIGEST")
    need(c.wait(lambda: "data is damaged" in log(leader), 10), "the trial is void: the leader found no damage")
    c.wait(lambda: size(member) < had / 10, 20)
    for line in log(member).splitlines():
        if re.search("damaged|copy|rebuil|sound", line):
            print(member, json.loads(line)["msg"], json.loads(line).get("error", "")[:90])
    print(f"{member} had {had} KiB of the shard, and now has {size(member)}")
    sys.exit(size(member) < had / 10)
