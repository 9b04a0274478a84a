"""backups.md: "To give a restore up and serve what it has written, send `HS.FENCE OFF`. That ends any run". erasing.md: an erased tag "can be used again".

3,000 guests came and were erased after the moment of a whole restore. While the run repeats those erasures, the operator gives it up.
The guests' tags are then used again. Those confirmed writes must stay. With --control they are made only once the run has exited."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url, keys = folder_bucket(folder), ["cart:{guest%s}" % u for u in range(3000)]
    with real(shards=1, regions=("west", "east")) as c:
        backup = lambda: need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        ask(c, "west-1", "SET", "cart:{ann}", "kettle")
        backup()
        moment = now()
        time.sleep(1)
        c.conn("west-1").load([*(("SET", key, "old") for key in keys), *(("HS.ERASE", key) for key in keys)], 200)
        backup()
    with real(shards=1, regions=("west", "east")) as c:
        conn = c.conn("west-1")
        run = subprocess.Popen([c.binary, "restore", "--from", url, "--at", moment, "--addr", c.addr("west-1")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while conn("HGET", "homestead:restore", 0) != "done":
            need(time.sleep(0.01) or run.poll() is None, "the trial is void: the run ended too soon")
        print("HS.FENCE OFF:", ask(c, "west-1", "HS.FENCE", "OFF"))
        control and run.wait()
        conn.load((("SET", key, "new") for key in keys), 500)
        print("restore:", run.communicate()[0].strip().splitlines()[-1], f"(exit {run.returncode})")
        kept = until_answered(lambda: conn.pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("new")
        print(f"{len(keys) - kept} of {len(keys)} writes that were confirmed after HS.FENCE OFF are gone")
        sys.exit(kept != len(keys))
