"""Pruning never deletes the latest moment. Two commands share a following backup with --keep, and one of them stops.
With --control both run to the end."""
from lib.backups import *

with real(shards=2) as c:
    url = folder_bucket(f"{c.dir}/backups")
    ask(c, "west-1", "SET", "cart:{ann}", "kettle")
    words = [c.binary, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr("west-1"), "--follow", "--every", "3s", "--keep", "6s", "--shards"]
    followers = [subprocess.Popen([*words, shard], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for shard in "01"]
    try:
        need(c.wait(lambda: "kettle" in tool(c, "export", "--from", url).stdout, 20), "the trial is void: no backup")
        control or followers[1].terminate()
        time.sleep(18)
    finally:
        for follower in followers:
            follower.terminate()
            follower.wait()
    print("list gives", said(tool(c, "backup", "list", "--from", url)))
    print("export gives", said(exported := tool(c, "export", "--from", url)))
    sys.exit("kettle" not in exported.stdout)
