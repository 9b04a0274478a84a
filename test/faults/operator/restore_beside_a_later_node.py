"""A backup is restored after its nodes were replaced, but one of the later nodes is overlooked: it runs on, or with --directory it keeps that
one file. The restored replicas hear that they were replaced. The operator gives the orders of the manual's step 6, and any that status names,
and then does what status says instead. The cluster must end up with just what the backup holds. --control: no node is overlooked."""
from lib.real import *

with real(regions=("west", "east"), shards=2) as c:
    first, keys = c.names(), [f"balance:{{{r}/u{i}}}" for i in range(100) for r in c.regions]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*first)
    shutil.copytree(f"{c.dir}/data", f"{c.dir}/backup")
    c.start(*first)
    need(c.healthy("west-1"), "the cluster did not restart")
    for region, names in c.regions.items():
        names += (new := [f"{region}-{i}" for i in (4, 5, 6)])
        c.init()
        c.start(*new)
        need(c.run(names[0], "nodes", "add", *new, "--no-wait")[0] == 0 and c.run(new[0], "nodes", "drain", *names[:3])[0] == 0, "the nodes were not replaced")
    c.conn("west-4").load(("DEL", k) for k in keys[:50])

    def restore(names, directory=None):
        c.stop(*names)
        for n in names:
            shutil.rmtree(c.data(n))
            shutil.copytree(f"{c.dir}/backup/{n}", c.data(n)) if n in first else os.mkdir(c.data(n))
        if directory:
            open(c.data("west-4") + "/directory", "wb").write(directory)
        c.start(*names)

    def give_orders():
        """Returns the last status."""
        for _ in range(4):
            if c.healthy("west-1", 6):
                break
            for region, names in c.regions.items():
                c.run(names[0], "declare-lost", region)
            if "`homestead start-empty`" in c.run("west-1", "status", "--json")[1]:
                c.run("west-1", "start-empty")
        return c.run("west-1", "status")[1]

    if "--directory" in sys.argv:
        restore(c.names(), open(c.data("west-4") + "/directory", "rb").read())
    else:
        restore([n for n in c.names() if n != "west-4" or "--control" in sys.argv])
    if again := "begin again at step 1" in give_orders():
        restore(c.names())
        give_orders()
    healthy = c.healthy("west-1")
    served = c.conn("west-1").pipeline([("GET", k) for k in keys]).count("800")
    figure = f"status {'said' if again else 'did not say'} to begin again, and is {'healthy' if healthy else 'not healthy'}; {served} of the backup's {len(keys)} balances can be read"
    need(healthy and served == len(keys), figure)
    print(figure)
