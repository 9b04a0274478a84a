"""A cluster of v0.7.0 is upgraded with a stop, and then loses power, so that its epochs first get high bits. HS.HOME must grow by a few
leaps only, an old token must pass, and a feed and a backup must go on without a gap."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url, new = folder_bucket(f"{folder}/backups"), build(folder)
    with real("0afbe02d", regions=("west", "east"), shards=2, top=f'[backup]\nto = "{url}"\nencrypt = false') as c:
        ask(c, "west-1", "HS.FEED", "CREATE", "f", "MATCH", "k*", "STREAMS", 1)
        token = ask(c, "west-1", "HS.DO", "k", "SESSION", "", "RUN", 3, "SET", "k", "before")[0]
        c.stop(*c.names())
        c.binary = new
        c.start(*c.names())
        need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 30), "the trial is void: the upgrade was not finished")
        time.sleep(3)
        before = ask(c, "west-1", "HS.HOME", "k")
        c.power_off(*c.names()), c.start(*c.names())
        need(c.healthy("west-1"), "the cluster did not recover")
        ask(c, "west-1", "HS.DO", "k", "SESSION", token, "RUN", 3, "SET", "k", "after")
        after, epochs = ask(c, "west-1", "HS.HOME", "k"), re.findall(r'"epoch":(\d+)', ask(c, "west-1", "HS.ADMIN", "STATUS"))
        print(before, after, epochs)
        need(all(int(e) >> 36 for e in epochs), "the trial is void: no epoch has leapt")
        need(0 < after[after.index("epoch") + 1] - before[before.index("epoch") + 1] < 1 << 20, "HS.HOME is wrong")
        need(c.wait(lambda: re.search("before.*after", str(ask(c, "west-1", "XREAD", "STREAMS", "feed:{f:0}", 0))), 20), "the feed has stopped")
        run = lambda *words: subprocess.run([new, *words, "--from", url], capture_output=True, text=True, timeout=60).stdout
        need(c.wait(lambda: '"after"' in run("export"), 60), "the backup has stopped")
        need(len(json.loads(run("backup", "list", "--json"))["moments"]) == 1, "the backup has a gap")
