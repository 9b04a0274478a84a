"""Before an upgrade from v0.3.0, from which "there is no way back", the operator runs `cp -a store store.old` on each node.
The checks pass. Each node then moves half of its store into the backup and exits, and the old release refuses the folder.
The operator takes the backup out of the way, and with it the only manifest.
--kept: the backup is put there after the upgrade. The next start deletes it.  --control: it is named store.bak."""
from lib.real import *

isolate("-m", "-n")
with real("30c2e6e", regions=("west", "east"), shards=2) as c:
    old, new = c.binary, build(c.dir)
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.conn("west-1").load((("SET", f"filler{i % 60}:{{west/u{i % 60}}}", os.urandom(25_000).hex()) for i in range(3000)), batch=10)
    c.stop(*c.names())
    name = "/store.bak" if {"--control", "--kept"} & set(sys.argv) else "/store.old"
    for n in c.names():
        subprocess.run(["cp", "-a", c.data(n) + "/store", c.data(n) + name], check=True)
    c.binary = new
    if (restored := c.restore_folders(None, *c.names()))[0]:
        need(name == "/store.old" and "store.old" in restored[1], restored[1])
        print("the folders are refused:", restored[1])
        sys.exit()
    exited = lambda: sum(p.poll() is not None for p in c.procs.values())
    c.start(*c.names())
    c.healthy("west-1", 10)
    failed = exited()
    figure = f"the folders are restored; {failed} of 6 nodes exit"
    if failed:
        c.stop(*c.names())
        c.start(*c.names(), binary=old)
        time.sleep(2)
        figure += f", and {exited()} under the old release; with the backups moved away"
        c.stop(*c.names())
        for n in c.names():
            os.rename(c.data(n) + name, f"{c.dir}/backup-of-{n}")
        c.start(*c.names())
    elif "--kept" in sys.argv:
        c.stop("west-1")
        os.rename(c.data("west-1") + name, c.data("west-1") + "/store.old")
        c.start("west-1")
        c.healthy("west-1", 15)
        failed = not os.path.exists(c.data("west-1") + "/store.old")
        figure += f"; a restart {'deleted' if failed else 'kept'} the backup"
    healthy = c.healthy("west-1", 15)
    got = c.conn("west-1").pipeline([("GET", k) for k in keys])
    figure += f", {got.count('800')} of {len(keys)} balances are served"
    if not healthy:
        print(c.run("west-1", "status")[1][:1200])
    need(not failed and got.count("800") == len(keys), figure)
    print(figure)
