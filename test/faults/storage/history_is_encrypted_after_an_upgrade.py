"""A cluster of v0.7.0 with a history bucket is upgraded with a stop. The new release must read the old one's objects, and leave no order
in the clear. A new token key must then cost no object."""
from lib.real import *
import glob

orders = {}


def order_more(count):
    new = {f"order:{{west/u{i % 50}}}:{i}": "<order>" + os.urandom(4000).decode(errors="surrogateescape") for i in range(len(orders), len(orders) + count)}
    before = objects()
    c.conn("west-1").load((("SET", *pair) for pair in new.items()), batch=250)
    orders.update(new)
    need(c.wait(lambda: len(objects() - before) >= 4, 90), "the trial is void: nothing reached the bucket")


def objects():
    return set(glob.glob(f"{c.dir}/bucket/*/*/*/*/*"))


def in_the_clear():
    return subprocess.run(["grep", "-rlaF", "<order>", f"{c.dir}/bucket"], capture_output=True, text=True, env={**os.environ, "LC_ALL": "C"}).stdout.split()


def stubs(name):
    return len(glob.glob(f"{c.data(name)}/store/*/*.remote"))


def restart(binary):
    c.stop(*c.names())
    c.start(*c.names(), binary=binary)
    need(all(c.ready(n, 60) for n in c.names()), "a node is not ready")


def read_from_the_bucket(binary, when):
    """The users are travellers in the east, so a follower there has none of their orders on its disk."""
    need(c.wait(lambda: sorted(map(stubs, c.regions["east"]))[1] >= 2, 90), "the trial is void: the followers keep their files")
    whole, heir, _ = sorted(c.regions["east"], key=stubs)
    c.stop(whole)
    keys = list(orders)[::20]
    got = [until_answered(lambda: c.conn(heir)("GET", key), 20, "a read was refused") for key in keys]
    reads = sum(float(re.findall(r"(?m)^homestead_bucket_reads_total (\S+)", c.http(n, "/metrics"))[0]) for n in c.regions["east"] if n != whole)
    c.start(whole, binary=binary)
    need(c.ready(whole, 60), f"{whole} is not ready")
    damaged = [n for n in c.names() if "damaged" in open(f"{c.dir}/{n}.log").read()]
    print(f"{when}: {reads:.0f} reads of the bucket, {len(in_the_clear())} of {len(objects())} objects in the clear")
    need(got == [orders[key] for key in keys] and not damaged, f"{when}, orders are wrong, or {damaged} are damaged")
    need(reads, "the trial is void: the bucket was not read")


with real("0afbe02d", regions=("west", "east"), shards=1) as c:
    old, new = c.binary, build(c.dir)
    for n in c.names():
        text = open(path := f"{c.dir}/homestead-config/{n}/homestead.toml").read()
        open(path, "w").write(f'history_bucket = "{folder_bucket(f"{c.dir}/bucket")}"\n{text}')
    restart(old)
    order_more(6000)
    need(c.wait(in_the_clear, 150), "the trial is void: the search finds no order")
    restart(new)
    order_more(6000)
    need(c.wait(lambda: time.sleep(1) or not in_the_clear(), 150), "orders stay in the clear")
    read_from_the_bucket(new, "upgraded")
    key = os.urandom(32).hex()
    for path in glob.glob(f"{c.dir}/homestead-config/*/token.key"):
        open(path, "w").write(key + "\n")
    restart(new)
    read_from_the_bucket(new, "with a new token key")
