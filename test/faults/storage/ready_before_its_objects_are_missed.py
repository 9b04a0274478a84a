"""history-bucket.md: to change buckets, "restart the nodes one at a time. Wait for each to be ready, as it copies its shards again."
A follower must not be ready before it has noticed that the new bucket lacks its history."""
from lib.folders import *


def use_bucket(name, *nodes):
    c.stop(*nodes)
    for n in nodes:
        text = re.sub(r"history_bucket.*\n", "", open(c.config(n)).read())
        open(c.config(n), "w").write(f'history_bucket = "{folder_bucket(f"{c.dir}/{name}")}"\n{text}')
    c.start(*nodes)


def stubs(name):
    return len(glob.glob(f"{c.disk[name]}/store/*/*.remote"))


with site(regions=("west", "east"), shards=1) as c:
    use_bucket("first", *c.names())
    need(c.healthy("west-1", 60), "the trial is void: the cluster did not restart")
    noise = lambda: os.urandom(20_000).decode(errors="surrogateescape")
    c.conn("west-1").load((("SET", f"order:{{west/u{i % 100}}}:{i}", noise()) for i in range(2500)), batch=50)
    need(c.wait(lambda: max(map(stubs, c.regions["east"])) >= 3, 90), "the trial is void: nothing reached the bucket")
    use_bucket("second", follower := max(c.regions["east"], key=stubs))
    need(c.ready(follower, 120), "the follower is never ready")
    need("is missing from the bucket" in open(f"{c.dir}/{follower}.log").read(), "the follower is ready without its history")
