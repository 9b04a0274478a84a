"""Regions of four nodes. Two nodes in each of west and east start without their volumes, and later a third does. Some shards wait, and
others go on beneath the mount points. The operator then does what status says: it restarts the named nodes, together, on their other
folders. That must end the wait.
--control: all six start without their volumes at once."""
from lib.real import *


def swap(c, names):
    c.stop(*names)
    for n in names:
        here, other = c.data(n), c.data(n) + ".other"
        os.makedirs(other, exist_ok=True)
        os.rename(here, here + ".moving"), os.rename(other, here), os.rename(here + ".moving", other)
    c.start(*names)
    time.sleep(7)


with real(size=4, shards=4) as c:
    keys = [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(30)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    first, second = ["west-1", "west-4", "east-1", "east-4"], ["west-2", "east-2"]
    for names in [first + second] if "--control" in sys.argv else [first, second]:
        swap(c, names)
    asked = []
    while len(asked) < 5 and not c.healthy("eu-1", 3):
        unhealthy, said = c.run("eu-1", "status")
        if not unhealthy:
            break
        waits = re.findall(r"(?m)^eu-\d: (shards? [\d, ]+) \w+ waiting for the folders that (.*?) last served", said)
        waits = waits or re.findall(r"(shards? [\d, ]+) \w+ waiting for the folders that (.*?) last served", said)
        if {*re.findall(r"waiting for ([^,\n]*)", said)} == {"this region's own lane"}:  # which takes up to 9 s, while users are served
            need(c.conn("eu-1").pipeline([("GET", k) for k in keys]).count("800") == len(keys) and c.healthy("eu-1", 9), said)
            break
        need(waits, said)
        asked.append(sorted(set(waits)))
        swap(c, sorted({n for _, names in waits for n in names.split(", ")}))
    values = c.conn("eu-1").pipeline([("GET", k) for k in keys])
    figure = "\n".join([f"after {len(asked)} rounds of advice, {values.count('800')} of {len(keys)} keys are served; status asked for:", *map(str, asked)])
    need(values.count("800") == len(keys), figure)
    print(figure)
