"""With --replace, a user's chosen keys become exactly what they were. A bug in the application has given
a user 10,000 keys with long names and times to live. With --control their names are short."""
from lib.backups import *

with real(shards=1) as c:
    url = folder_bucket(f"{c.dir}/backups")
    ask(c, "west-1", "SET", "cart:{ann}", "kettle")
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "DEL", "cart:{ann}")
    c.conn("west-1").load((("SET", f"page:{{ann}}:{i:0{9 if control else 900}}", 1, "EX", 3600) for i in range(10_000)), 200)
    for attempt in 1, 2:
        print(said(tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", "ann", "--at", "latest", "--replace")))
    time.sleep(2)
    print("the cart reads", repr(cart := ask(c, "west-1", "GET", "cart:{ann}")))
    sys.exit(cart != "kettle")
