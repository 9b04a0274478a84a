"""failures.md, "Data that was given up": if the data was damaged, "a large hash or set may lack members", and the spare cluster "then serves the data".

A folder with one flipped bit in a table returns after `start-empty`, is set aside, and is read by the manual's four steps. Each reply to HGETALL
must be whole, or an error. But it announces the hash's old length and has fewer fields, so a client hangs, or takes its next replies for fields.
  --set      SMEMBERS of sets
  --control  no bit is flipped"""
import glob
from lib.planted import *

REGIONS, NODE = ("west", "east", "eu"), "west-3"
KEYS, (WRITE, READ) = [f"cart:{{west/u{i}}}" for i in range(10)], ("SADD", "SMEMBERS") if "--set" in sys.argv else ("HSET", "HGETALL")


def read_by_the_manual(c, folder, port):
    d = Real(c.binary, f"{c.dir}/spare{port}", port=port, regions=REGIONS, shards=1)
    try:
        d.init(), d.start(*d.names()), d.found()
        need(d.healthy("west-1"), "the spare cluster did not start")
        d.stop(*d.names())
        for n in set(d.names()) - {NODE}:
            shutil.rmtree(d.data(n))
        for path in glob.glob(d.data(NODE) + "/log/*"):
            if "label" not in os.path.basename(path):
                os.remove(path)
        shutil.rmtree(d.data(NODE) + "/store/00000", ignore_errors=True)
        shutil.copytree(folder, d.data(NODE) + "/store/00000")
        d.start(*d.names())
        orders = lambda: [d.run(d.regions[r][0], "declare-lost", r) for r in REGIONS]
        need(d.wait(lambda: orders() and d.healthy(NODE, 3), 75), "the spare cluster serves nothing")
        broken = []
        for key in KEYS:
            conn = d.conn(NODE)
            conn.sock.sendall(f"{READ} {key}\r\nECHO end\r\n".encode())
            lines = list(iter(conn.file.readline, b"end\r\n"))
            if lines[0][:1] == b"*" and int(lines[0][1:]) != len(lines) // 2 - 1:
                broken.append(f"{READ} {key} announces {int(lines[0][1:])} elements, and has {len(lines) // 2 - 1}")
        print(*broken or ["every reply is whole"], sep="\n")
        return broken
    finally:
        d.close()


with real(regions=REGIONS, shards=1) as c:
    words = {k: [os.urandom(40).hex() for _ in range(4000)] for k in KEYS}
    c.conn("west-1").load(((WRITE, k, *words[k]) for k in KEYS), 1)
    save(c, c.conn("west-1"))
    c.stop(*c.names())
    for n in c.names():
        os.rename(c.data(n), c.data(n) + ".volume")
        os.mkdir(c.data(n))
        shutil.copy(c.data(n) + ".volume/founding", c.data(n))
    c.start(*c.names())
    need(c.wait(lambda: c.run("west-1", "start-empty")[0] == 0, 30) and c.healthy("west-1"), "the shard did not start")
    c.conn("west-1").load(("SET", f"new{{{r}/u}}", 1) for r in REGIONS)
    c.stop(NODE)
    shutil.rmtree(c.data(NODE))
    os.rename(c.data(NODE) + ".volume", c.data(NODE))
    if "--control" not in sys.argv:
        tables = {path: open(path, "rb").read() for path in glob.glob(c.data(NODE) + "/store/00000/*.sst")}
        path, at = next((path, at) for word in words[KEYS[0]] for path in tables if (at := tables[path].find(word[10:30].encode())) > 0)
        with open(path, "r+b") as f:
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 4]))
    c.start(NODE)
    kept = lambda: sorted(glob.glob(c.data(NODE) + "/store/given-up-*[0-9a-f]/0*"))
    need(c.wait(kept, 40), "the trial is void: nothing was set aside")
    c.stop(*c.names())
    sys.exit(bool(read_by_the_manual(c, kept()[0], 14400)))
