"""moving-data.md: the import "also stops if any [copied keys are gone], unless the source shows that it goes on from the same history".

An import follows another Homestead, which loses all its disks and is founded again. The import stops, as it should. The source's last backup, with 700 of its 1,000 orders,
is restored there, and the import is run again without --accept-restart. It must keep the only copies of the other 300. With --control the backup has them all."""
from lib.backups import *

os.environ["XDG_CACHE_HOME"] = (notes := tempfile.TemporaryDirectory()).name + "/target"
with real(shards=2, regions=("west", "east"), port=15200) as target:
    os.environ["XDG_CACHE_HOME"] = notes.name + "/source"
    with real(shards=1, regions=("west", "east")) as source:
        keys, url, saved = [f"order:{{{i}}}" for i in range(1000)], folder_bucket(f"{notes.name}/backup"), 1000 if control else 700
        source.conn("west-1").load(("SET", key, "paid") for key in keys[:saved])
        need(source.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        source.conn("west-1").load(("SET", key, "paid") for key in keys[saved:])
        words = ["import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), "--follow"]
        begin = lambda: subprocess.Popen([target.binary, *words], cwd=target.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        copied = lambda: until_answered(lambda: target.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")
        run = begin()
        try:
            need(any(line.startswith("Following:") for line in run.stdout) and copied() == len(keys), "the trial is void: the import never followed")
            source.power_off(*source.names(), sig=signal.SIGKILL)
            shutil.rmtree(f"{source.dir}/data"), shutil.rmtree(notes.name + "/source")
            source.start(*source.names())
            source.found()
            need(source.healthy("west-1"), "the trial is void: the source did not start")
            need(target.wait(lambda: run.poll() is not None, 60), "the import did not stop")
            print(*run.stdout.read().splitlines()[-3:], f"the target has {copied()} orders", sep="\n")
            need(tool(source, "restore", "--from", url, "--addr", source.addr("west-1")).returncode == 0, "the trial is void: no restore")
            time.sleep(2)
            for line in (run := begin()).stdout:
                if print(line, end="") or line.startswith("Following:"):
                    break
        finally:
            run.kill()
        print(f"after the resumption, the target has {copied()} of {len(keys)} orders")
        sys.exit(copied() != len(keys))
