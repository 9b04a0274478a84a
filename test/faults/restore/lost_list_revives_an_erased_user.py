"""No restore brings an erased user back, and a damaged backup changes nothing.
The backup has the erasure, and then loses the one object under erased/. With --control it loses none."""
from lib.backups import *
import glob

with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=1) as old:
        create = lambda: need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
        ask(old, "west-1", "SET", "card:{ann}", "secret")
        create()
        moment = now()
        time.sleep(2)
        ask(old, "west-1", "HS.ERASE", "{ann}")
        create()
    for path in [] if control else glob.glob(f"{folder}/shards/*/*/erased/*"):
        os.remove(path)
    with real(shards=1) as new:
        print("verify gives", said(tool(new, "backup", "verify", "--from", url)))
        print("restore gives", said(tool(new, "restore", "--from", url, "--at", moment, "--addr", new.addr("west-1"))))
        time.sleep(2)
        print("the erased key reads", repr(card := ask(new, "west-1", "GET", "card:{ann}")))
        sys.exit(card is not None)
