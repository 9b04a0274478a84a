"""backups.md: another cluster's backup only adds users.

Ann pays Bob 30 after a backup, and the shop moves with `import --keys-only`. Her `order:*` keys are deleted, and their restore is killed amid its steps.
A restore of all her keys must not take that over and bring her old wallet, with or without --break-sends. With --control the first restore is not killed."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, money = folder_bucket(folder), lambda c: [int(ask(c, "west-1", "MGET", f"wallet:{{{u}}}")[0] or 0) for u in ("ann", "bob")]
    old.conn("west-1").load((("SET", f"order:{{ann}}:{i}", noise(200)) for i in range(30000)), 1000)
    ask(old, "west-1", "SET", "wallet:{ann}", 100), time.sleep(3)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(old, "west-1", "HS.DO", "{ann}", "RUN", 3, "DECRBY", "wallet:{ann}", 30, 4, "HS.SEND", "INCRBY", "wallet:{bob}", 30), time.sleep(3)
    os.chdir(new.dir)
    need((moved := tool(new, "import", "--from", "redis://" + old.addr("west-1"), "--addr", new.addr("west-1"), "--keys-only")).returncode == 0, said(moved))
    words = ["restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "ann", "--other-cluster"]
    new.conn("west-1").load((("DEL", f"order:{{ann}}:{i}") for i in range(30000)), 1000)
    fenced = lambda: isinstance(new.conn("west-1")("GET", "order:{ann}:1"), Error)
    with subprocess.Popen([new.binary, *words, "--match", "order:*", "--break-sends"], stderr=subprocess.DEVNULL) as first:
        while first.poll() is None and (control or not fenced()):
            time.sleep(0.01)
        first.kill()
    time.sleep(2)
    need(control or fenced(), "the trial is void: it was not killed amid the steps")
    for more in [], ["--break-sends"], ["--break-sends", "--match", "order:*"]:
        print(said(tool(new, *words, *more)))
    print("Ann and Bob have", found := money(new))
    sys.exit(sum(found) != 100)
