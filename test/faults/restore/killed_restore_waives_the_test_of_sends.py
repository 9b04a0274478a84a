"""backups.md: of another cluster's backup, "a user who has keys here and no record of a send then needs `--break-sends` too".

Ann pays Bob 30 after a backup, and the shop moves with `import --keys-only`. A restore of only her `order:*` keys, rightly with --break-sends, is killed amid its steps.
A restore of all her keys, without --break-sends, must still be refused. With --control the first restore is not killed."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder, real(shards=1, regions=("west", "east"), port=15200) as new, real(shards=1, regions=("west", "east")) as old:
    url, money = folder_bucket(folder), lambda c: [int(ask(c, "west-1", "MGET", f"wallet:{{{u}}}")[0] or 0) for u in ("ann", "bob")]
    old.conn("west-1").load((("SET", f"order:{{ann}}:{i}", noise(200)) for i in range(30000)), 1000)
    ask(old, "west-1", "SET", "wallet:{ann}", 100), time.sleep(3)
    need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(old, "west-1", "HS.DO", "{ann}", "RUN", 3, "DECRBY", "wallet:{ann}", 30, 4, "HS.SEND", "INCRBY", "wallet:{bob}", 30), time.sleep(3)
    os.chdir(new.dir)
    need((moved := tool(new, "import", "--from", "redis://" + old.addr("west-1"), "--addr", new.addr("west-1"), "--keys-only")).returncode == 0, said(moved))
    words = ["restore", "--from", url, "--addr", new.addr("west-1"), "--partition", "ann", "--other-cluster", "--replace"]
    fenced = lambda: isinstance(new.conn("west-1")("GET", "order:{ann}:1"), Error)
    with subprocess.Popen([new.binary, *words, "--match", "order:*", "--break-sends"], stderr=subprocess.DEVNULL) as first:
        while first.poll() is None and (control or not fenced()):
            time.sleep(0.01)
        first.kill()
    time.sleep(2)
    need(control or fenced(), "the trial is void: it was not killed amid the steps")
    print(said(again := tool(new, *words)))
    again.returncode and print(said(tool(new, *words, "--match", "order:*", "--break-sends")))
    print("Ann and Bob have", found := money(new))
    sys.exit(sum(found) != 100)
