"""backups.md: with --replace, "the chosen keys become exactly what they were, so any created since are deleted", and "a key that has
expired by now stays gone". Only "a user who had none of them at that moment is never touched".

Ann has a coupon that lasts 8 s, and Bob one that lasts an hour. They are backed up. A bug then makes each coupon worth 9999 for ever,
and adds another. 8 s later, the operator restores --match 'coupon:*' --replace. With --control, Ann's lasts an hour too."""
from lib.backups import *

with real(shards=1, regions=("west", "east")) as c:
    url, keys = folder_bucket(f"{c.dir}/backups"), [f"coupon:{{{u}}}:{i}" for u in ("ann", "bob") for i in (1, 2)]
    ask(c, "west-1", "SET", keys[0], 5, "EX", 3600 if control else 8)
    ask(c, "west-1", "SET", keys[2], 5, "EX", 3600)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0 and keys[0] in tool(c, "export", "--from", url).stdout, "the trial is void")
    for key in keys:
        ask(c, "west-1", "SET", key, 9999)
    time.sleep(8)
    print(said(done := tool(c, "restore", "--from", url, "--addr", c.addr("west-1"), "--match", "coupon:*", "--at", "latest", "--replace")))
    print(got := dict(zip(keys, ask(c, "west-1", "MGET", *keys))))
    sys.exit("9999" in got.values())
