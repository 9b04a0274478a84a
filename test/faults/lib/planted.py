"""Gives stopped nodes wrong data that passes its checksums, as test/cluster/disputes_test.go does."""
from lib.real import *

HERE = os.path.dirname(os.path.abspath(__file__))


def planter(c):
    subprocess.run(["go", "build", "-o", c.dir + "/plant", HERE + "/plant.go"], check=True)
    return lambda node, *words: subprocess.run([c.dir + "/plant", c.data(node) + "/store", *words], check=True)


def log(c, node):
    return open(f"{c.dir}/{node}.log").read()


def leader(c, region):
    port = until_answered(lambda: c.conn(c.regions[region][0]).layout(), 20, "no slots")[0][2][1]
    return next(n for n in c.names() if c.port(n) == port)


def save(c, conn):
    """Writes until every node has saved what came before."""
    count = lambda n: int.from_bytes(open(p, "rb").read(8), "big") if os.path.exists(p := c.data(n) + "/store/00000/witness") else 0
    time.sleep(1)
    before = {n: count(n) for n in c.names()}
    while any(count(n) < before[n] + 2 for n in c.names()):
        conn.load((("SET", f"o{i}{{west/u{i % 50}}}", os.urandom(4000).hex()) for i in range(500)), 250)
