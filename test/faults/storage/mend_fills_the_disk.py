"""One bit flips in a follower's table. Its disk has the whole reserve that the manual asks for, and more. It must be mended
while a user goes on writing, and must not exit. Mounts a tmpfs of about 1.8 GB, so run it in a mount namespace of its own.
  --control  nobody writes during the mend"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=1, top='kept_log = "32MiB"') as c:
    conn = c.conn("west-1")
    conn.sock.settimeout(30)
    noise = os.urandom(1 << 20).hex()
    conn.load((("SET", f"cart:{i}{{west/u{i}}}", noise[(at := i * 7919 % 2_000_000):at + 30_000], "EX", 3600) for i in range(20_000)), 200)
    port = conn.layout()[0][2][1]
    victim = next(n for n in c.regions["west"][1:] if c.port(n) != port)
    folder, log, done = c.data(victim), lambda: open(f"{c.dir}/{victim}.log").read(), threading.Event()
    mib = lambda path: int(subprocess.getoutput(f"du -sm {path}").split()[0])
    c.stop(victim)
    shard, used = mib(folder + "/store"), mib(folder)
    os.rename(folder, folder + ".was")
    os.mkdir(folder)
    subprocess.run(f"mount -t tmpfs -o size={used + shard + 256 + 260}m disk {folder} && cp -a {folder}.was/. {folder} && rm -r {folder}.was", shell=True, check=True)
    try:
        # A checkpoint's table is in the order of the slots, so this is late in the shard.
        tables = [p for p in sorted(glob.glob(folder + "/store/00000/[0-9]*.sst")) if os.path.getsize(p) > 4 << 20]
        with open(tables[-1], "r+b") as f:
            f.seek(at := os.path.getsize(f.name) * 85 // 100)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 4]))

        def write():
            while not done.wait(0.02):
                conn("INCR", "visits{west/ann}")

        if "--control" not in sys.argv:
            threading.Thread(target=write, daemon=True).start()
        for start in range(3):
            c.start(victim)
            with contextlib.suppress(OSError):
                if c.ready(victim, 15) and not start:
                    c.conn(victim)("HS.ADMIN", "DIGEST")  # which meets the damage sooner than the scrub
            c.wait(lambda: "replaced the damaged data" in log() or c.procs[victim].poll() is not None, 40 if start else 80)
            print(f"start {start + 1}: exit code {c.procs[victim].poll()}, {shutil.disk_usage(folder).free >> 20} MiB free, shard of {shard} MiB;",
                  subprocess.getoutput(f"cd {folder}/store; du -sm */").split(), flush=True)
            if c.procs[victim].poll() is None:
                break
        done.set()
        print(*(l[31:330] for l in log().splitlines() if re.search("aside|stopping|room|space|replaced", l)), sep="\n")
        print(*(l for l in c.run("west-1", "status")[1].splitlines() if l.startswith(victim + ":")), sep="\n")
        sys.exit(start > 0 or "replaced the damaged data" not in log() or bool(glob.glob(folder + "/store/given-up-*")))
    finally:
        c.stop(victim, sig=signal.SIGKILL)
        subprocess.run(["umount", folder])
