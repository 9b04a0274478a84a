"""A backup is tried out on spare hosts by restoring.md, while the real cluster runs. The spare description has only spare addresses, another `dir` and a
new token key, and each spare host has its own cache and shared memory. All processes run under a service manager, as the manual asks. One real node is
restarted meanwhile (--roll: each in turn). Test writes are sent to the spare addresses only. The real cluster must notice nothing.
--control: the file `directory`, which has the real addresses, is deleted from the restored folders.  --plain: no TLS.
--same-key: the token key is not replaced.  --by-hand: the folders are put in place without `restore-folders`, as v0.6.0's manual had it.
--clones: each spare host has the cache of the real one. A spare gateway runs too, and one spare node starts empty.
--end: the real gateway then confirms writes, and the drill is torn down. Those writes must stay."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
with real(shards=2, tls="--plain" not in sys.argv) as c:
    every, keys = c.names(), [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(10)]
    c.gateways = {"east": ["gate"]}
    c.init()
    c.conn("west-1").load(("SET", k, 100) for k in keys)
    time.sleep(2)
    c.stop(*every)
    spare = Real(c.binary, c.dir + "/spare", port=15200, shards=2, tls=c.tls)
    by_hand, clones = {"--by-hand", "--control"} & set(sys.argv), "--clones" in sys.argv
    shutil.copytree(f"{c.dir}/data", f"{spare.dir}/{'data' if by_hand else 'backup'}")
    shutil.copytree(f"{c.dir}/homestead-config", f"{spare.dir}/homestead-config")
    c.start(*every, "gate")
    need(c.healthy("west-1", 60), "void: the cluster did not restart")
    c.conn("gate").load(("SET", k, 800) for k in keys)

    if "--same-key" not in sys.argv:
        open(spare.dir + "/homestead-config/token.key", "w").write(os.urandom(32).hex())
    spare.gateways = {"east": ["gate"] * clones}
    spare.init()
    if not by_hand:
        failed, said = spare.restore_folders(f"{spare.dir}/backup", *every[:-1] if clones else every)
        need(not failed, said)
    for n in every if clones else ():
        shutil.copytree(cache, f"{spare.dir}/cache/{n}")
    for n in every if "--control" in sys.argv else ():
        os.remove(spare.data(n) + "/directory")

    def start_spare(n):
        os.makedirs(shm := f"{spare.dir}/shm/{n}", exist_ok=True)
        line = f"mount --bind {shm} /dev/shm; exec {c.binary} {'gateway' if n == 'gate' else 'node'} --config {spare.dir}/homestead-config/{n}/homestead.toml"
        spare.procs[n] = subprocess.Popen(["unshare", "-m", "sh", "-c", line], stderr=open(f"{spare.dir}/{n}.log", "a"),
                                          env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": f"{spare.dir}/cache/{n}"})

    def manage():
        while not done.wait(2):
            for n in every:
                if spare.procs[n].poll() is not None:
                    start_spare(n)
                if c.procs[n].poll() is not None and n not in held:
                    c.start(n)

    done, held = threading.Event(), set()
    for n in every + ["gate"] * clones:
        start_spare(n)
    (manager := threading.Thread(target=manage)).start()
    try:
        time.sleep(6)
        for n in every if "--roll" in sys.argv else ["west-2"]:
            held.add(n), c.stop(n), time.sleep(5), c.start(n), held.clear(), c.ready(n, 5)
        time.sleep(8)
        taken = 0
        for n in spare.procs:
            with contextlib.suppress(OSError):
                taken += spare.conn(n).pipeline([("SET", k, "test") for k in keys]).count("OK")
        time.sleep(2.5)
        got = until_answered(lambda: c.conn("gate").pipeline([("GET", k) for k in keys]), 20, "the real cluster refuses reads")
        refused = [n for n in every if "was refused its name" in open(f"{c.dir}/{n}.log").read()]
        print(c.run("gate", "status")[1][:1200], c.run("west-1", "nodes")[1], sep="")
        if "--end" in sys.argv:
            c.conn("gate").load(("SET", k, 900) for k in keys)
            held.update(every), done.set(), manager.join(), spare.close()
            for _ in range(10):
                c.start(*[n for n in every if c.procs[n].poll() is not None]), time.sleep(2)
            last = c.conn("gate").pipeline([("GET", k) for k in keys])
            print("after the drill, 900 reads as", set(last), c.run("gate", "status")[1][:1200], open(f"{c.dir}/west-2.log").read()[-300:])
            need(last.count("900") == len(keys), "confirmed writes are gone")
    finally:
        done.set(), manager.join(), spare.close(), shutil.rmtree(cache, ignore_errors=True)
    figure = (f"{taken} test writes were confirmed at spare addresses; the real gateway reads { {v: got.count(v) for v in got} }; "
              f"real nodes that were refused their names: {refused}")
    need(got.count("800") == len(keys) and not refused and (taken or by_hand), figure)
    print(figure)
