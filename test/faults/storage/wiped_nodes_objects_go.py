"""A follower with a history bucket loses its disk. Its old objects must go, but not those from before an earlier `start-empty`, which status lists.

With --control there is no such order."""
from lib.real import *
import glob

CONTROL, ORDERS = "--control" in sys.argv, 12_000


class WithBucket(Real):
    def start(self, *names):
        for n in names:
            path = f"{self.dir}/homestead-config/{n}/homestead.toml"
            if "history_bucket" not in (text := open(path).read()):
                open(path, "w").write(f'history_bucket = "{folder_bucket(f"{self.dir}/bucket")}"\n{text}')
        super().start(*names)


def order(number):
    return f"<order {number}>" + os.urandom(4000).decode(errors="surrogateescape")  # noise is not compressed, so the files show the number


def objects(name):
    return set(glob.glob(f"{c.dir}/bucket/*/*/*/{name}/*"))


def fill():
    before = {n: objects(n) for n in c.regions["east"]}
    c.conn("west-1").load((("SET", f"order:{{west/u{i % 50}}}:{i}", order(i)) for i in range(ORDERS)), batch=250)
    busiest = lambda: max(before, key=lambda n: len(objects(n) - before[n]))
    need(c.wait(lambda: len(objects(busiest()) - before[busiest()]) >= 3, 90), "the trial is void: nothing reached the bucket")
    return busiest()


def wipe(*names):
    c.stop(*names)
    for n in names:
        founding = open(f"{c.data(n)}/founding").read()
        shutil.rmtree(c.data(n))
        os.mkdir(c.data(n))
        open(f"{c.data(n)}/founding", "w").write(founding)
    left = {n: objects(n) for n in names}
    c.start(*names)
    return left


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
scratch = tempfile.mkdtemp()
c = WithBucket(build(scratch), scratch, regions=("west", "east"), shards=1)
try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1"), "the cluster did not start")
    given_up = {n: set() for n in c.names()}
    if not CONTROL:
        fill()
        given_up = wipe(*c.names())
        need(c.wait(lambda: c.run("west-1", "start-empty")[0] == 0, 30) and c.healthy("west-1"), "the shard did not start")
    follower = fill()
    had = wipe(follower)[follower] - given_up[follower]
    need(c.wait(lambda: not objects(follower) & had, 90), "a wiped node's objects stay")
    need(given_up[follower] <= objects(follower), "data that was given up has been deleted")
    if given_up[follower]:
        need(c.wait(lambda: f"{c.data(follower)}/given-up-objects" in c.run("west-1", "status", "--json")[1], 30), "status does not name the list")
        need({f"{c.dir}/bucket/{line.strip()}" for line in open(f"{c.data(follower)}/given-up-objects")} == given_up[follower], "the list is wrong")
finally:
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)
