"""As one node starts, two calls of stat in a row give EIO. No other node runs, so no copy can arrive.
Its sound shard must still be there, or be set aside. Needs strace, which makes those calls fail.
  --control  fails only the first"""
import glob
from lib.real import *

with real(regions=("west", "east"), shards=3) as c:
    conn, victim = c.conn("west-1"), "west-2"
    conn.load((("SET", f"order:{i}{{west/u{i % 500}}}", os.urandom(2000).hex()) for i in range(20_000)), 500)
    c.stop(*c.names())
    folder = c.data(victim) + "/store/00000"
    size = lambda: sum(map(os.path.getsize, glob.glob(folder + "*/*"))) >> 20
    before = size()
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", c.dir + "/trace", "-e", "trace=newfstatat", "-P", folder + "/unwritable", "-P", folder + ".damaged",
                               "-e", f"inject=newfstatat:error=EIO:when=1..{1 if '--control' in sys.argv else 2}",
                               c.binary, "node", "--config", f"{c.dir}/homestead-config/{victim}/homestead.toml"], stderr=open(f"{c.dir}/{victim}.log", "a"), start_new_session=True)
    try:
        # The node may fail its start instead.
        need(c.wait(lambda: "set aside" in open(f"{c.dir}/{victim}.log").read() or tracer.poll() is not None, 20), "the trial is void: no call failed")
        need("INJECTED" in open(c.dir + "/trace").read(), "the trial is void: no call failed")
        time.sleep(1)
        after = size()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(tracer.pid, signal.SIGKILL)
    print(f"{open(c.dir + '/trace').read().count('INJECTED')} calls failed; the node {'exited' if tracer.returncode else 'set the shard aside'}; folders: {sorted(map(os.path.basename, glob.glob(folder + '*')))}")
    print(f"{after} of {before} MiB of a sound shard are left")
    sys.exit(after < before // 2)
