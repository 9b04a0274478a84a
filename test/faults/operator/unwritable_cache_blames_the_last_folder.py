"""Two nodes in each of two regions have their disks replaced, one at a time, while their cache cannot be written. Each warns of that, and catches up.
The cache is mended, and the power fails. Every node is on the folder that it last served from, so no order may be needed.  --control: the cache is writable."""
from lib.real import *

isolate("-m")
os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp()
mount = lambda mode: subprocess.run(["mount", "-o", f"remount,bind,{mode}", cache], check=True)
subprocess.run(["mount", "--bind", cache, cache], check=True)
try:
    with real(shards=2) as c:
        time.sleep(1)
        mount("rw" if "--control" in sys.argv else "ro")
        for n in "west-1", "east-1", "west-2", "east-2":
            c.stop(n)
            shutil.rmtree(c.data(n))
            c.start(n)
            need(c.ready(n) and c.healthy("eu-1"), "void: a node did not catch up")
        need(sum(c.writable("west-1").values()) == 36, "void: writes failed")
        time.sleep(1)
        mount("rw")
        c.power_off(*c.names(), sig=signal.SIGKILL)
        c.start(*c.names())
        need(c.healthy("eu-1", 25), "the cluster waits for the folders that it is on\n" + c.run("eu-1", "status")[1][:900])
        print("nobody was needed")
finally:
    subprocess.run(["umount", cache]), shutil.rmtree(cache)
