"""In [backup], `region` names the region that does the work while it is up. That region is restarted.
With --control it is not. strace shows which nodes write to the backup's folder."""
from lib.backups import *

need(shutil.which("strace"), "the trial is void: it needs strace")
with tempfile.TemporaryDirectory() as folder, real(shards=2, top=f'[backup]\nto = "{folder_bucket(folder)}"\nregion = "eu"\nevery = "20s"\n') as c:
    def writers():
        watch = lambda n: subprocess.Popen(["timeout", "6", "strace", "-fqq", "-e", "trace=%file", "-o", f"{c.dir}/{n}.calls", "-p", str(c.procs[n].pid)], stderr=subprocess.DEVNULL)
        for tracer in [watch(n) for n in c.names()]:
            tracer.wait()
        return [n for n in c.names() if re.search(rf"rename.*{folder}", open(f"{c.dir}/{n}.calls").read())]

    in_eu = lambda names: bool(names) and set(names) <= set(c.regions["eu"])
    need(c.wait(lambda: "The backup has every write" in c.run("west-1", "status")[1], 60), "the trial is void: the backup did not begin")
    print("at first, the backup is written by", writers())
    if not control:
        c.stop(*c.regions["eu"])
        time.sleep(10)
        c.start(*c.regions["eu"])
    need(c.healthy("west-1", 60), "the trial is void: the region did not return")
    time.sleep(45)
    print("45 s and two copies after the cluster is healthy, by", later := writers())
    sys.exit(not in_eu(later))
