"""Each place that a node writes is read-only in turn, as in a container. `--check` must fail and name it, and pass once all can be written. Needs root."""
from lib.real import *

isolate("-m")
with tempfile.TemporaryDirectory() as scratch:
    c = Real(build(scratch), scratch)
    c.init()
    os.environ["XDG_CACHE_HOME"] = cache = f"{scratch}/cache"
    folder = c.data("west-1")

    def check():
        return subprocess.run([c.binary, "node", "--check", "--config", f"{scratch}/homestead-config/west-1/homestead.toml"], capture_output=True, text=True)

    for path in f"{scratch}/data", folder, f"{folder}/store", f"{folder}/log", cache, "/dev/shm":
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "ro", "tmpfs", path], check=True)
        done = check()
        subprocess.run(["umount", path], check=True)
        need(done.returncode != 0 and path in done.stderr, f"with a read-only {path}, the check says: {done.stdout + done.stderr}")
        print(done.stderr)
    need(check().returncode == 0, check().stderr)
    print("the check named each path")
