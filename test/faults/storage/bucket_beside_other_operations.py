"""A cluster keeps its history in a bucket, which is down at times. It is backed up, gains a region, loses one, and is restored
from copies of its folders without the bucket. With --given-up, a follower instead returns with data that the cluster has gone on
without. No invoice may be lost."""
import base64
import glob
import random

from lib.real import *

keys = [f"{{{region}/{i}}}invoice" for i in range(600) for region in ("west", "east", "eu")]


def invoice(key):
    return base64.b64encode(random.Random(key).randbytes(24_000)).decode()


def expect_invoices(c, name, when):
    for first in range(0, len(keys), 50):
        def answered(part=keys[first:first + 50]):
            got = c.conn(name).pipeline([("GET", key) for key in part])
            need(all(isinstance(value, Error) or value == invoice(key) for key, value in zip(part, got)), f"{when}, {name} has a wrong invoice")
            return not any(isinstance(value, Error) for value in got)
        need(c.wait(answered, 60), f"{when}, {name} refuses invoices")
    print(f"{when}, {name} has all invoices", flush=True)


def followers(c, region):
    found = lambda: [n for n in c.regions[region] if len(glob.glob(f"{c.data(n)}/store/00000/*.remote")) > 1]
    need(c.wait(lambda: len(found()) == 2, 90), f"only {found()} have offloaded in {region}")
    return found()


def point(link, target):
    os.symlink(target, link + ".new")
    os.replace(link + ".new", link)


@contextlib.contextmanager
def outage(link):
    point(link, os.devnull)
    yield
    point(link, link + ".objects")


def order(c, at, *words):
    failed, said = c.run(at, *words, timeout=200)
    need(not failed, said)


def says(c, at, text):
    need(c.wait(lambda: text in c.run(at, "status")[1], 70), f"status lacks {text!r}:\n{c.run(at, 'status')[1]}")


def back_up(c, link):
    followers(c, "west")
    with outage(link):
        backup = subprocess.Popen([c.binary, "backup", "create", "--to", f"file://{link}.backup", "--addr", c.addr("west-1")])
        says(c, "west-1", "cannot use the bucket for history")
        print(c.run("west-1", "status")[1])
    need(backup.wait(120) == 0, "the backup did not outlast the outage")
    with real(port=15200, regions=("east", "south"), shards=2) as copy:
        order(copy, "east-1", "restore", "--from", f"file://{link}.backup")
        expect_invoices(copy, "south-1", "in a restored backup")


def change_regions(c, link):
    c.regions["asia"] = [f"asia-{i}" for i in (1, 2, 3)]
    c.init()
    c.start(*c.regions["asia"])
    order(c, "east-1", "regions", "add", "asia")
    followers(c, "asia")
    with outage(link):
        order(c, "east-1", "regions", "remove", "west")
    c.stop(*c.regions.pop("west"))
    c.init()
    shutil.rmtree(*glob.glob(f"{link}/*/*/west"))
    (leader,) = set(c.regions["asia"]) - set(others := followers(c, "asia"))
    c.stop(leader, sig=signal.SIGKILL)
    expect_invoices(c, others[0], "without the added region's leader")
    c.start(leader)
    need(c.healthy("east-1", 60), c.run("east-1", "status")[1])


def restore_folders(c, link):
    c.stop(*c.names())
    os.rename(f"{c.dir}/data", copies := f"{c.dir}/copies")
    shutil.rmtree(*glob.glob(f"{link}/*"))
    failed, said = c.restore_folders(copies, *c.names())
    need(not failed, said)
    shutil.rmtree(copies)
    c.start(*c.names())
    need(c.wait(lambda: len(glob.glob(f"{link}/*/*/*/*")) == 6, 150) and c.healthy("east-1", 60), c.run("east-1", "status")[1])
    expect_invoices(c, "asia-1", "in restored folders")


def give_up(c, link):
    name = followers(c, "east")[1]
    c.power_off(*c.names())
    os.rename(c.data(name), volume := f"{c.dir}/volume")
    shutil.copytree(own := glob.glob(f"{link}/*/*/east/{name}")[0], objects := f"{c.dir}/objects")
    shutil.rmtree(f"{c.dir}/data")
    os.makedirs(c.data(name))
    shutil.copy(f"{volume}/founding", c.data(name))
    c.start(*c.names())
    need(c.wait(lambda: c.run(name, "start-empty") and not c.run(name, "status")[0], 90), c.run(name, "status")[1])
    c.power_off(name)
    shutil.rmtree(c.data(name))
    os.rename(volume, c.data(name))
    shutil.copytree(objects, own, dirs_exist_ok=True)  # which the empty node may have swept away
    with outage(link):
        c.start(name)
        says(c, "eu-1", "cannot use the bucket for history")
        time.sleep(5)
    says(c, "eu-1", "has set aside data")
    kept = sum(map(os.path.getsize, glob.glob(f"{c.data(name)}/store/given-up-*/00000/*.history")))
    need(kept > 24_000 * len(keys), f"{name} has set aside only {kept} bytes")


@contextlib.contextmanager
def loaded():
    """Yields a cluster, and the link that leads to its bucket."""
    with tempfile.TemporaryDirectory() as scratch:
        os.mkdir((link := f"{scratch}/bucket") + ".objects")
        point(link, link + ".objects")
        with real(shards=1, in_regions=f'history_bucket = "file://{link}"') as c:
            c.conn("west-1").load((("SET", key, invoice(key)) for key in keys), batch=20)
            yield c, link


with loaded() as (c, link):
    if "--given-up" in sys.argv:
        give_up(c, link)
    else:
        back_up(c, link)
        change_regions(c, link)
        restore_folders(c, link)
