"""The cluster loses power. One node's service starts a second before its volume is mounted, and before its peers are up.
It takes the folder for empty, and then fills it with a copy, on top of what is there. Keys whose deletion was confirmed come back.
--later: the node has never had a copy, so the old keys lie in the other bank, until it is next away for longer than kept_log.
--control: the volume is mounted first.  --never: it is not mounted at all, which the manual covers.  Needs root, for bind mounts."""
from lib.real import *

isolate("-m", "-n")
USERS = 300
with real(regions=("west", "east"), shards=3, top='kept_log = "64MiB"') as c:
    conn = c.conn("west-2")
    fillers = 3000 if "--later" in sys.argv else 60  # so that a copy then spans checkpoints, as any large one does
    fill = lambda n: conn.load((("SET", f"filler{i % fillers}:{{west/u{i % 60}}}", os.urandom(25_000).hex()) for i in range(n)), batch=10)
    coupons = [f"coupon:{{west/u{i}}}" for i in range(USERS)]
    conn.load(("SET", k, 50) for k in coupons)
    fill(4000)  # so that the log no longer begins at its first entry, as in any cluster of some age

    # At some time in its life the node has been given a copy: here, a new disk.
    folder, volume = c.data("west-1"), c.dir + "/volume"
    c.power_off("west-1")
    os.rename(folder, volume) if "--later" in sys.argv else shutil.rmtree(folder)
    os.mkdir(folder), os.makedirs(volume, exist_ok=True)
    mount = lambda: subprocess.run(["mount", "--bind", volume, folder], check=True)
    mount()
    try:
        c.start("west-1")
        need(c.healthy("west-1", 60), "west-1 was not rebuilt")
        c.power_off("west-1")
        need(conn.pipeline([("DEL", k) for k in coupons]) == [1] * USERS, "the coupons were not spent")
        fill(2000)  # so that the others have saved that

        c.power_off(*c.names(), sig=signal.SIGKILL)
        subprocess.run(["umount", folder], check=True)
        if "--control" in sys.argv:
            mount()
        c.start("west-1")
        time.sleep(1)
        if not {"--control", "--never"} & set(sys.argv):
            mount()
        c.start(*c.names()[1:])
        time.sleep(1)
        c.start(*[n for n in c.names() if c.procs[n].poll() is not None])  # as the shipped unit does
        need(c.healthy("west-1", 60), "the cluster did not come back:\n" + c.run("west-2", "status")[1])
        if "--later" in sys.argv:
            c.stop("west-1")
            conn = c.conn("west-2")
            fill(4000)
            c.start("west-1")
            need(c.healthy("west-1", 60), "west-1 was not rebuilt")

        def present():
            conn = c.conn("west-2")
            return USERS - until_answered(lambda: conn.pipeline([("GET", k) for k in coupons]), 30, "reads were refused").count(None)
        before = present()
        c.stop("west-1")  # an ordinary restart, at any later time
        c.start("west-1")
        healthy = c.healthy("west-1", 60)
        c.wait(present, 15)  # for it to take its lead back
        after, conn = present(), c.conn("west-2")
        until_answered(lambda: conn.pipeline([("HS.DO", k, "ONCE", "1", "RUN", 3, "INCRBY", k, 1) for k in coupons]), 30, "writes were refused")
        time.sleep(2.5)
        far = c.conn("east-1")
        wrong = USERS - until_answered(lambda: far.pipeline([("GET", k) for k in coupons]), 30, "reads were refused").count("1")
        complaints = {json.loads(l)["msg"] for l in open(c.dir + "/west-1.log") if '"ERROR"' in l or "damaged" in l}
    finally:
        c.close()
        subprocess.run(["umount", folder], capture_output=True)
    figure = (f"of {USERS} deleted keys, {before} were back at once and {after} after a restart; INCRBY then gave {wrong} wrong values in the other region; "
              f"status is {'healthy' if healthy else 'not healthy'}; west-1 logged {sorted(complaints)}")
    need(healthy and before == after == wrong == 0, figure)
    print(figure)
