"""deploying.md: `found` is refused while a node's last "folder's volume is not mounted". The nodes see their path through a bind mount,
as `docker run -v` and systemd's sandbox give it. They restart before the disk beneath that is mounted. Confirmed balances must not read as absent.
--control: the same fault, without the sandbox's bind mount."""
from lib.real import *

scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch)
volume, data = f"{scratch}/volume", f"{scratch}/data"
sandboxed = "--control" not in sys.argv
sandbox = lambda: sandboxed and subprocess.run(["mount", "--bind", data, data], check=True)
try:
    os.makedirs(volume), os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "--bind", volume, data], check=True)
    sandbox()
    c.init(), c.start(*c.names()), c.found()
    need(c.healthy("west-1"), "the trial is void: no start")
    keys = [f"balance:{{west/u{i}}}" for i in range(200)]
    c.conn("west-1").load(("SET", k, 800) for k in keys)
    c.stop(*c.names())
    subprocess.run(["umount", data] + [data] * sandboxed, check=True)
    sandbox()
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
