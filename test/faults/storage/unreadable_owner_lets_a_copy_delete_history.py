"""A stopped cluster with a history bucket is copied by hand to spare hosts, and the copy serves after the order that status asks for.
At a later restart of the copy, the read of `bucket-owner` fails with EIO. The copy must still delete none of the real cluster's objects.

With --control that file can be read."""
from lib.real import *
from lib.history import keys_in
import glob

CONTROL, ORDERS = "--control" in sys.argv, 2500


class WithBucket(Real):
    """Each cluster has a cache and a shared memory of its own, as other hosts would."""
    unreadable = False

    def start(self, *names):
        for n in names:
            path = f"{self.dir}/homestead-config/{n}/homestead.toml"
            if "history_bucket" not in (text := open(path).read()):
                open(path, "w").write(f'history_bucket = "{folder_bucket(f"{scratch}/bucket")}"\n{text}')
            os.makedirs(shm := f"{self.dir}/shm/{n}", exist_ok=True)
            fault = f"mount --bind /proc/$$/mem {self.data(n)}/bucket-owner;" if self.unreadable else ""  # reading it gives EIO
            self.procs[n] = subprocess.Popen(["unshare", "-m", "sh", "-ec", f"mount --bind {shm} /dev/shm; {fault} exec {self.binary} node --config {path}"],
                                             stderr=open(f"{self.dir}/{n}.log", "a"),
                                             env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": f"{self.dir}/cache/{n}"})

    def close(self):
        for process in self.procs.values():
            process.kill()
            process.wait()


def objects():
    return set(glob.glob(f"{scratch}/bucket/*/*/*/*/*"))


def stubs(name):
    return len(glob.glob(f"{c.data(name)}/store/*/*.remote"))


def logging(cluster, words):
    return [n for n in cluster.names() if words in open(f"{cluster.dir}/{n}.log").read()]


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
scratch = tempfile.mkdtemp()
c = WithBucket(build(scratch), f"{scratch}/real", shards=1, regions=("west", "east"))
spare = WithBucket(c.binary, f"{scratch}/spare", port=15200, shards=1, regions=("west", "east"))
keys = [f"order:{{west/u{i % 100}}}:{i}" for i in range(ORDERS)]
try:
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60), "the trial is void: the cluster did not start")
    c.conn("west-1").load((("SET", k, os.urandom(20_000).decode(errors="surrogateescape")) for k in keys), batch=50)
    need(c.wait(lambda: all(sorted(map(stubs, names))[1] >= 3 for names in c.regions.values()), 90), "the trial is void: nothing reached the bucket")
    c.stop(*c.names())
    named = keys_in(f"{c.dir}/data")
    before = {path for path in objects() if os.path.basename(path) in named}
    shutil.copytree(f"{c.dir}/data", f"{spare.dir}/data")
    shutil.copytree(f"{c.dir}/homestead-config", f"{spare.dir}/homestead-config")
    with open(f"{spare.dir}/homestead-config/token.key", "w") as f:
        f.write(os.urandom(32).hex())
    spare.init()
    spare.start(*spare.names())
    need(spare.confirm_move("west-1", 60), "the trial is void: the copy does not serve")
    need(spare.wait(lambda: all(os.path.exists(f"{spare.data(n)}/bucket-owner") for n in spare.names()), 20), "the trial is void: no owner")
    time.sleep(6)
    spare.stop(*spare.names())
    print(len(before - objects()), "of", len(before), "objects are gone before the restart", flush=True)
    spare.unreadable = not CONTROL
    spare.start(*spare.names())
    need(spare.healthy("west-1", 60), "the trial is void: the copy did not restart")
    print("could not read the owner:", *logging(spare, "cannot read the saved bucket-owner"), flush=True)
    spare.conn("west-1").load(("DEL", k) for k in keys)  # the copy is a playground
    spare.conn("west-1").load((("SET", f"new{k}", os.urandom(20_000).decode(errors="surrogateescape")) for k in keys[:1000]), batch=50)
    spare.wait(lambda: before - objects(), 110) and time.sleep(8)
    listed = sum(len(open(p).readlines()) for p in glob.glob(f"{spare.dir}/data/*/given-up-objects"))
    print(f"{len(gone := before - objects())} of the real cluster's {len(before)} objects have been deleted, and {listed} are listed as given up", flush=True)
    spare.close()
    if gone:
        c.start(*c.names())
        c.wait(lambda: len(logging(c, "is missing from the bucket")) >= 4, 20)
        print("real nodes that report damage:", *logging(c, "is missing from the bucket") or ["none"])
    need(not gone, "the copy has deleted the real cluster's history")
finally:
    spare.close()
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)
