"""Every node restarts before its volume is mounted, and a start script runs `found`. Confirmed balances must not read as absent.
--dir: the volumes are there, and every `dir` is mistyped. --control: the nodes restart on their folders."""
from lib.real import *

scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch)
volume, data = f"{scratch}/volume", f"{scratch}/data"
try:
    os.makedirs(volume), os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "--bind", volume, data], check=True)
    c.init(), c.start(*c.names()), c.found()
    need(c.healthy("west-1"), "the trial is void: no start")
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*c.names())
    if "--dir" in sys.argv:
        for n in c.names():
            text = open(path := f"{c.dir}/homestead-config/{n}/homestead.toml").read()
            open(path, "w").write(text.replace(c.data(n), c.data(n) + ".mistyped"))
    elif "--control" not in sys.argv:
        subprocess.run(["umount", data], check=True)
    c.start(*c.names())
    time.sleep(5)
    print(status := c.run("west-1", "status")[1])
    said = c.run("west-1", "found")[1].strip()
    c.healthy("west-1", 10)
    absent = c.conn("west-1").pipeline([("GET", k) for k in keys]).count(None)
    figure = f"found said {said!r}, and {absent} of {len(keys)} confirmed balances read as absent"
    need(not absent and "homestead found --addr" not in status, figure)
    print(figure)
finally:
    c.close()
    subprocess.run(["umount", data], capture_output=True)
    shutil.rmtree(scratch, ignore_errors=True)
