"""configuration.md's "no id passes to another node".
Two nodes are added by the manual, so the first nodes keep their topology.toml. The one in homestead-config is then lost, and `init` says to
"restore that from a node's folder". The operator takes a first node's, runs `init`, and restarts the nodes in turn. Two refuse their folders
and say to "empty this one", which is done. --control: the file is taken from the node that was added last."""
from lib.real import *

with real() as c:
    config = f"{c.dir}/homestead-config"
    deployed = open(f"{config}/west-1/topology.toml").read()
    for region in "east", "west":
        c.regions[region].append(region + "-4")
        c.init()
        c.start(region + "-4")
        need(c.run(region + "-1", "nodes", "add", region + "-4")[0] == 0, "a node was not added")
    ids = lambda: dict((n, i) for i, n in re.findall(r"id = (\d+)\nname = '(\S+)'", open(f"{config}/topology.toml").read()))
    before = ids()
    if "--control" in sys.argv:
        deployed = open(f"{config}/west-4/topology.toml").read()
    os.remove(f"{config}/topology.toml")
    said = subprocess.run([c.binary, "init", "cluster.toml"], cwd=c.dir, capture_output=True, text=True).stderr
    need("restore that from a node's folder" in said, "init gave other advice: " + said)
    open(f"{config}/topology.toml", "w").write(deployed)
    c.init()
    changed = sorted(n for n in before if ids()[n] != before[n])
    for n in c.names():
        c.stop(n)
        c.start(n)
        if not c.ready(n, 4) and "empty this one" in open(f"{c.dir}/{n}.log").read():
            shutil.rmtree(c.data(n))
            c.start(n)
            c.ready(n, 4)
    time.sleep(20)
    healthy, writable = c.healthy("eu-1", 20), c.writable("eu-1")
    figure = f"init changed the ids of {changed}; status is {'healthy' if healthy else 'not healthy'}, and of 12 users a region {writable} can write"
    need(not changed and healthy, figure)
    print(figure)
