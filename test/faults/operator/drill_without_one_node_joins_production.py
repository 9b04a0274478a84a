"""A backup is tried out on spare hosts by restoring.md, with a new token key, while the real cluster runs. The real west has four nodes, and there are
spare hosts for three, so the spare description leaves west-4 out. Peers' certificates come from the operator's own authority. No real node is touched.
Test writes go to the spare gateway only. `restore-folders` must refuse that, or the real cluster must notice nothing.
--by-hand: the folders are put in place without that command, as v0.6.0's manual had it.  --same-key: the token key is not replaced.
--control: the spare description lists west-4, at a spare address where nothing runs.  --standby: west-4 holds nothing, and real west-2 is restarted.
--init-ca: the certificates are those of `init`, which revokes west-4's.  --old-file: those too, but the spare's topology.toml is from before west-4."""
from lib.real import *

os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
own_ca = not {"--init-ca", "--old-file"} & set(sys.argv)
sh = lambda line: subprocess.run(line, shell=True, cwd=cache, check=True, capture_output=True)
KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365"
sh(f"openssl req -x509 {KEY} -subj /CN=own -keyout ca.key -out ca.pem")
plain_init = Real.init


def init(self):
    plain_init(self)
    for n in self.names() + sum(self.gateways.values(), []) if own_ca else ():
        if not os.path.exists(f"{cache}/{n}.pem"):
            sh(f"openssl req -x509 {KEY} -subj /CN={n} -CA ca.pem -CAkey ca.key -keyout {n}.key -out {n}.pem -addext basicConstraints=CA:FALSE "
               "-addext subjectAltName=DNS:peer.homestead -addext extendedKeyUsage=serverAuth,clientAuth")
        text = open(path := f"{self.dir}/homestead-config/{n}/homestead.toml").read()
        own = f'[peer_tls]\ncert_file = "{cache}/{n}.pem"\nkey_file = "{cache}/{n}.key"\nca_file = "{cache}/ca.pem"\n'
        open(path, "w").write(re.sub(r"(?m)^\[peer_tls\]\n(?:[^\[\n].*\n)*", own, text))


Real.init = init
with real(shards=4, tls=True) as c:
    every, keys = c.names(), [f"balance:{{{r}/u{i}}}" for r in c.regions for i in range(20)]
    old_file = open(f"{c.dir}/homestead-config/topology.toml").read()
    c.regions["west"].append("west-4")
    c.init()
    c.start("west-4")
    need(c.ready("west-4") and ("--standby" in sys.argv or c.run("west-1", "nodes", "add", "west-4")[0] == 0), "void: west-4 was not added")
    c.conn("west-1").load(("SET", k, 100) for k in keys)
    time.sleep(2)
    c.stop(*c.names())
    spare = Real(c.binary, c.dir + "/spare", port=15200, shards=4, tls=True)
    shutil.copytree(f"{c.dir}/data", f"{spare.dir}/{'data' if '--by-hand' in sys.argv else 'backup'}")
    shutil.copytree(f"{c.dir}/homestead-config", f"{spare.dir}/homestead-config")
    c.start(*c.names())
    need(c.healthy("west-1", 60), "void: the cluster did not restart")
    c.conn("west-1").load(("SET", k, 800) for k in keys)

    if "--same-key" not in sys.argv:
        open(spare.dir + "/homestead-config/token.key", "w").write(os.urandom(32).hex())
    if "--old-file" in sys.argv:
        open(spare.dir + "/homestead-config/topology.toml", "w").write(old_file)
    spare.gateways = {"west": ["gate"]}
    spare.regions["west"] += ["west-4"] * ("--control" in sys.argv)
    spare.init()
    failed, said = (0, "") if "--by-hand" in sys.argv else spare.restore_folders(f"{spare.dir}/backup", *every)
    if failed:
        shutil.rmtree(cache, ignore_errors=True)  # as running nodes write their notes again
        need("west-4" in said and "--control" not in sys.argv, said)
        sys.exit(print("refused:", said))

    def start_spare(n):
        os.makedirs(shm := f"{spare.dir}/shm/{n}", exist_ok=True)
        line = f"mount --bind {shm} /dev/shm; exec {c.binary} {'gateway' if n == 'gate' else 'node'} --config {spare.dir}/homestead-config/{n}/homestead.toml"
        spare.procs[n] = subprocess.Popen(["unshare", "-m", "sh", "-c", line], stderr=open(f"{spare.dir}/{n}.log", "a"),
                                          env={**os.environ, "GOMAXPROCS": "2", "XDG_CACHE_HOME": f"{spare.dir}/cache/{n}"})

    def manage():  # as a service manager does
        while not done.wait(2):
            for n in spare.procs:
                if spare.procs[n].poll() is not None:
                    start_spare(n)
            for n in c.names():
                if c.procs[n].poll() is not None and n not in held:
                    c.start(n)

    done, held, taken, shown = threading.Event(), set(), 0, set()
    for n in *every, "gate":
        start_spare(n)
    (manager := threading.Thread(target=manage)).start()
    try:
        time.sleep(6)
        if "--standby" in sys.argv:
            held.add("west-2"), c.stop("west-2"), time.sleep(5), c.start("west-2"), held.clear()
        for _ in range(6):
            time.sleep(2)
            with contextlib.suppress(OSError):
                taken += spare.conn("gate").pipeline([("SET", k, "test") for k in keys]).count("OK")
                shown |= {entry[2][1] for entry in spare.conn("gate")("CLUSTER", "SLOTS")}
        time.sleep(2.5)
        got = until_answered(lambda: c.conn("east-1").pipeline([("GET", k) for k in keys]), 20, "the real cluster refuses reads")
        refused = [n for n in c.names() if "was refused its name" in open(f"{c.dir}/{n}.log").read()]
    finally:
        done.set(), manager.join(), spare.close(), shutil.rmtree(cache, ignore_errors=True)
    figure = (f"{taken} test writes were confirmed at the spare gateway; the real cluster reads { {v: got.count(v) for v in got} }; real nodes that were refused "
              f"their names: {refused}; real ports in the spare gateway's CLUSTER SLOTS: {[p for p in shown if p < 15200]}")
    need(got.count("800") == len(keys) and not refused and all(p >= 15200 for p in shown), figure)
    print(figure)
