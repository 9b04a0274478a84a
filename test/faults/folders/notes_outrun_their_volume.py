"""Each node syncs its note on a volume of its own. The manifests ask for one whose size, on AWS's gp2, sustains 3 writes a second
for each GiB, and at least 100. The nodes must need no more at 1,000 writes a second. With --control the clients only read."""
from lib.real import *
from concurrent.futures import ThreadPoolExecutor

isolate("-m")
RATE, SECONDS, CLIENTS = 1000, 8, 240


def client(c, number):
    name = c.names()[number % 6]
    conn, start = Conn(c.addr(name)), time.monotonic()
    for i in range(number, RATE * SECONDS, CLIENTS):
        time.sleep(max(0, start + i / RATE - time.monotonic()))
        key = "cart:{%s/u%d}" % (name.split("-")[0], i % 600)
        conn(*(("GET", key) if "--control" in sys.argv else ("SET", key, i)))


def volume(stack, path):
    """Mounts ext4 on a loop device, and returns a function that counts its flushes."""
    run = lambda *words: subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()
    os.mkdir(path)
    run("mkfs.ext4", "-q", path + ".img", "32M")
    stack.callback(run, "losetup", "--detach", loop := run("losetup", "--find", "--show", path + ".img"))
    run("mount", loop, path)
    stack.callback(run, "umount", path)
    return lambda: int(open(f"/sys/block/{os.path.basename(loop)}/stat").read().split()[15])


with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
    c = Real(os.path.abspath(build(scratch)), scratch, regions=("west", "east"))
    tool = lambda *words, **more: subprocess.run([c.binary, *words], cwd=scratch, check=True, capture_output=True, text=True, **more).stdout
    example = tool("init", "--example", "--kubernetes").replace("the output of: homestead hash-password", tool("hash-password", input=PASSWORD).strip())
    open(f"{scratch}/pods.toml", "w").write(example)
    tool("init", "--kubernetes", "--out", "pods", "pods.toml")
    gibibytes = int(re.search(r'(?s)metadata: {name: notes}.*?storage: "(\d+)Gi"', open(f"{scratch}/pods/us-west.yaml").read())[1])
    counters = [volume(stack, f"{scratch}/notes-{n}") for n in c.names()]
    stack.callback(c.close)
    c.init()
    for n in c.names():
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/notes-{n}"
        c.start(n)
    c.found()
    need(c.healthy("west-1"), "the trial is void: the cluster did not start")
    before, start = [count() for count in counters], time.monotonic()
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda number: client(c, number), range(CLIENTS)))
    syncs = [round((count() - first) / (time.monotonic() - start)) for count, first in zip(counters, before)]
    print(f"syncs of each note a second: {syncs}; its volume of {gibibytes} GiB sustains {max(100, 3 * gibibytes)}")
    need(max(syncs) <= max(100, 3 * gibibytes), "FAILED")
