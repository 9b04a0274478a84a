"""An export with `--at end` runs out of room after its first shard, which has Ann. She then pays Bob, of the second, and the backup follows.
Run again, the export must have the right total. So must one of just those two, when only Bob's shard has been backed up since a payment, or it must fail.
With --control nobody pays."""
from lib.backups import *
import resource

with real(shards=2, regions=("west", "east")) as c:
    url, key, out = folder_bucket(f"{c.dir}/backup"), f"{c.dir}/key", f"{c.dir}/export"
    open(key, "w").write("ab" * 32)
    ann, bob = (next(u for i in range(99) if ask(c, "west-1", "CLUSTER", "KEYSLOT", u := f"{name}{i}") // 8192 == shard) for shard, name in enumerate(("ann", "bob")))
    wallets = [f"wallet:{{{u}}}" for u in (ann, bob)]
    c.conn("west-1").load([*(("SET", w, 100) for w in wallets), *(("SET", f"photo:{{{bob}}}:{i}", noise(50_000)) for i in range(40))], batch=4)

    def back_up(*flags):
        need((done := tool(c, "backup", "create", "--to", url, "--addr", c.addr("west-1"), "--key-file", key, *flags)).returncode == 0, "the trial is void: " + said(done))

    def pay():
        if not control:
            ask(c, "west-1", "HS.DO", wallets[0], "ONCE", noise(9), "RUN", 3, "DECRBY", wallets[0], 30, 4, "HS.SEND", "INCRBY", wallets[1], 30)
        need(c.wait(lambda: sum(map(int, ask(c, "west-1", "MGET", *wallets))) == 200, 30), "the trial is void: the send did not arrive")

    def export(*flags, room=resource.RLIM_INFINITY):
        done = subprocess.run([c.binary, "export", "--from", url, "--key-file", key, "--at", "end", *flags], capture_output=True, text=True,
                              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)))
        return print(said(done)[:200]) or done

    money = lambda lines: [int(row["value"]) for row in map(json.loads, lines) if row["key"] in wallets]
    back_up()
    need(export("--out", out, room=1 << 20).returncode != 0, "the trial is void: the export had room")
    pay(), back_up()
    need(export("--out", out).returncode == 0, "the export cannot be run again")
    print("Run again, it has", resumed := money(open(out)))

    pay(), back_up("--shards", "1-1")
    chosen = export("--partition", ann, "--partition", bob)
    print("The two alone have", money(chosen.stdout.splitlines()))
    sys.exit(sum(resumed) != 200 or chosen.returncode == 0 and sum(money(chosen.stdout.splitlines())) != 200)
