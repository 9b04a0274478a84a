"""`backup verify` names what is missing, and a damaged backup is not restored as if it were sound.
One object is lost: first the newest `copy`, and then instead the newest segment. With --control none is."""
from lib.backups import *
import glob

with real(shards=1) as c:
    folder = f"{c.dir}/backups"
    url, wrong = folder_bucket(folder), 0
    create = lambda *words: need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url, *words)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "SET", "balance:{ann}", "monday")
    create()
    ask(c, "west-1", "SET", "balance:{ann}", "tuesday")
    time.sleep(6)
    create("--every", "5s")
    ask(c, "west-1", "SET", "balance:{ann}", "wednesday")
    create()
    for kind in "copy", "log/*":
        path = max(glob.glob(f"{folder}/shards/*/*/{kind}"))
        control or os.rename(path, f"{c.dir}/aside")
        verified = tool(c, "backup", "verify", "--from", url)
        restored = tool(c, "restore", "--from", url, "--partition", "ann", "--at", "latest", "--replace", "--addr", c.addr("west-1"))
        value = c.conn("west-1").do("{ann}", ("GET", "balance:{ann}"), options=("READ", "strong"))[1][0]
        print(f"{kind}: verify gives {said(verified)}\n    restore gives {said(restored)}\n    and the key reads {value!r}")
        wrong += value != "wednesday" or (verified.returncode == 0) != control
        control or os.rename(f"{c.dir}/aside", path)
    sys.exit(wrong)
