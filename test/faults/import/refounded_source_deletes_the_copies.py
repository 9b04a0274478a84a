"""moving-data.md: "If the source has restarted without its data, the cluster has the only copies. So the import stops if most of the copied keys
are gone or different in a restarted source."

An import follows another Homestead. All nodes of that lose their disks and machines, and the operator runs `found`, as status advises, in order to restore a backup there.
The import must keep its copies. With --control the source's nodes restart with their data."""
from lib.backups import *

os.environ["XDG_CACHE_HOME"] = (notes := tempfile.TemporaryDirectory()).name + "/target"
with real(shards=2, regions=("west", "east"), port=15200) as target:
    os.environ["XDG_CACHE_HOME"] = notes.name + "/source"
    with real(shards=1, regions=("west", "east")) as source:
        keys = [f"order:{{{i}}}" for i in range(1000)]
        source.conn("west-1").load(("SET", key, "paid") for key in keys)
        run = subprocess.Popen([target.binary, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), "--follow"],
                               cwd=target.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        copied = lambda: until_answered(lambda: target.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        try:
            need(any(line.startswith("Following:") for line in run.stdout) and copied() == len(keys), "the trial is void: the import never followed")
            source.power_off(*source.names(), sig=signal.SIGKILL)
            if not control:
                shutil.rmtree(f"{source.dir}/data"), shutil.rmtree(notes.name + "/source")
            source.start(*source.names())
            control or source.found()
            need(source.healthy("west-1"), "the trial is void: the source did not start")
            target.wait(lambda: run.poll() is not None or copied() == 0, 60)
        finally:
            run.kill()
        print(*[line for line in run.stdout.read().splitlines() if not line.startswith("Following:")], sep="\n")
        print(f"the target has {copied()} of {len(keys)} orders")
        sys.exit(copied() != len(keys))
