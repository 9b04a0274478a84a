"""A cluster whose bucket for history cannot be reached for a while, and loses nothing."""
from lib.backups import *
import glob


@contextlib.contextmanager
def history_in(url):
    """Yields a cluster once all its followers have objects."""
    with real(regions=("west", "east"), shards=1) as c:
        for n in c.names():
            text = open(path := f"{c.dir}/homestead-config/{n}/homestead.toml").read()
            open(path, "w").write(f'history_bucket = "{url}"\n{text}')
            c.stop(n)
            c.start(n)
            need(c.ready(n, 60), "the trial is void: a node is not ready")
        c.conn("west-1").load((("SET", f"order:{{west/u{i % 50}}}:{i}", noise(4000)) for i in range(9000)), batch=250)
        need(c.wait(lambda: sum(bool(glob.glob(f"{c.data(n)}/store/*/*.remote")) for n in c.names()) == 4, 90), "the trial is void: nothing reached the bucket")
        yield c


def read_for_a_while(c):
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.run("east-1", "export", "--match", "nothing", timeout=12)
    time.sleep(5)


def expect_no_damage(c):
    need(c.healthy("west-1", 120), c.run("west-1", "status")[1])
    logs = {n: open(f"{c.dir}/{n}.log").read() for n in c.names()}
    damage = {n: found[0][:330] for n, log in logs.items() if (found := re.findall(".*damaged.*", log))}
    need(not damage, f"the bucket lost nothing, but these were taken for damaged: {damage}")
    need(any("the bucket for history fails" in log for log in logs.values()), "the trial is void: no node needed the bucket")
