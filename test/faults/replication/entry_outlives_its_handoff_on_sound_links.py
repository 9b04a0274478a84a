"""As entry_outlives_its_handoff.py, but with sound links, no lag and no HS.MOVE.

us-west's users write, and new users without a region in their tag sign up in us-east. us-west dies, and us-east a quarter of a second
later. Both are started empty. With --control the new users' tags name us-east, so none is handed off."""
from lib.dev import *


def give_up_the_folders(c):
    """Follows status's advice: two emptied regions now wait until their folders are declared lost."""
    def work():
        for _ in range(60):
            time.sleep(0.3)
            status = subprocess.run([c.binary, "status", "--json", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True)
            for name, region in set(re.findall(r"`homestead declare-lost (us-[\w-]+)` in ([\w-]+)", status.stdout)):
                subprocess.run([c.binary, "declare-lost", "--addr", c.nodes(region)[0]["addr"], name], capture_output=True)
            if status.returncode == 0:
                return
    threading.Thread(target=work, daemon=True).start()


TRIES = 4
with cluster("--port", "0", "--shards", "4", "--memory", "128MiB") as c:
    stuck = 0
    for attempt in range(TRIES):
        c.await_ready(60)
        time.sleep(10)  # every lane is back at home

        def write(region, prefix):
            with contextlib.suppress(OSError):
                conn = c.conn(region)
                for _ in range(2000):
                    conn.sock.sendall(b"".join(b"INCR n{%s%s}\r\n" % (prefix, tag) * 2 for tag in (os.urandom(4).hex().encode() for _ in range(8))))
                    time.sleep(0.004)

        threads = [threading.Thread(target=write, args=a) for a in (("us-west", b"us-west/"), ("us-east", b"us-east/" if "--control" in sys.argv else b""))]
        [t.start() for t in threads]
        time.sleep(1.5)
        for region in "us-west", "us-east":
            for n in c.nodes(region):
                os.kill(n["pid"], signal.SIGKILL)
            time.sleep(0.25)
        [t.join() for t in threads]
        c.fault("wipe", "us-west", "us-east")
        c.fault("start", "us-west", "us-east")
        give_up_the_folders(c)
        status = lambda: subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True)
        began = time.monotonic()
        while (last := status()).returncode and time.monotonic() - began < 25:
            time.sleep(0.5)
        stuck += "NOBODY" in last.stdout
        print(last.stdout if last.returncode else f"healthy after {time.monotonic() - began:.0f} s", flush=True)
        if stuck:
            break
    print(f"a lane had no owner for 25 s after {stuck} of {attempt + 1} losses")
    sys.exit(stuck > 0)
