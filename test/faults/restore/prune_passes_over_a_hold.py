"""backups.md: "Pruning spares the moment of a restore or an export for up to a day, if that command may write to the bucket."

A backup by command has copies of 120 and 115 hours ago, and one of now. (The script's own processes run behind for those.) A whole restore of
the oldest moment has done one of two shards, when the weekly `backup prune --keep 3d` runs. The restore must then finish.
With --control it is --keep 108h, by which that moment is due too, but only since half a day."""
from lib.backups import *
from lib.wall_clock import set_clock

with tempfile.TemporaryDirectory() as folder:
    url, moment = folder_bucket(folder), None
    with real(shards=2, regions=("west", "east")) as c:
        for hours in -120, -115, 0:
            for p in c.procs.values():
                set_clock(p.pid, 3600 * hours)
            time.sleep(15)
            c.conn("west-1").load(("SET", "cart:{u%d}" % i, hours) for i in range(100))
            for _ in range(2):
                run = subprocess.Popen([c.binary, "backup", "create", "--no-encrypt", "--every", "1h", "--to", url, "--addr", c.addr("west-1")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                time.sleep(0.005), set_clock(run.pid, 3600 * hours)
                need(end := re.search(r"up to (\S+Z)", text := run.communicate(timeout=60)[0]), "the trial is void: " + text)
                moment = moment or end
        print(tool(c, "backup", "list", "--from", url).stdout)
    with real(shards=2, regions=("west", "east")) as c:
        words = "restore", "--from", url, "--at", moment[1], "--addr", c.addr("west-1")
        print("first: ", said(first := tool(c, *words, "--shards", "0")))
        need(first.returncode == 0, "the trial is void")
        print("prune: ", said(tool(c, "backup", "prune", "--from", url, "--keep", "108h" if control else "3d")), os.listdir(folder))
        print("second:", said(second := tool(c, *words)))
        sys.exit(second.returncode)
