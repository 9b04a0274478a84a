"""A whole restore is half done, so clients get TRYAGAIN and a plain export fails. An export with --match must not exit with 0 and half of the orders.
Nor may `restore --match` from a backup of that moment. With --control the restore has ended."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(f"{folder}/first")
    with real(shards=2, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", "order:{%s}" % u, "paid") for u in range(200))
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    with real(shards=2, regions=("west", "east")) as c:
        print("restore:", said(tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), *([] if control else ["--shards", "0-0"]))))
        print("GET:", c.conn("west-1")("GET", "order:{1}"))
        print("export:", said(tool(c, "export", "--addr", c.addr("west-1"), "--out", f"{folder}/all")))
        narrow = tool(c, "export", "--addr", c.addr("west-1"), "--match", "order:*")
        print(f"export --match: exit {narrow.returncode}, with {len(narrow.stdout.splitlines())} of 200 orders:", narrow.stderr.splitlines()[-1])
        wrong = narrow.returncode == 0 and len(narrow.stdout.splitlines()) != 200
        second = c.run("west-1", "backup", "create", "--no-encrypt", "--to", url := folder_bucket(f"{folder}/second"))[0] == 0
    if second:
        with real(shards=2, regions=("west", "east")) as c:
            done = tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--match", "*", "--other-cluster", "--break-sends")
            print("restore --match '*':", said(done), "; it has made the key homestead:restore:", ask(c, "west-1", "EXISTS", "homestead:restore"))
            wrong |= done.returncode == 0 and ask(c, "west-1", "EXISTS", *("order:{%s}" % u for u in range(200))) != 200
    sys.exit(wrong)
