"""backups.md: "You can restore everything, or one user, as of any moment that the backup covers... to undo a mistake, give a time at
least a second before it." promises.md lets the wall clocks of one region be wrong.

A cluster of two regions has [backup], and 100 carts. At a moment when all clocks are right, all carts exist. Then their home's clocks
are 3 s fast for 20 s. Ten seconds into that, the carts are deleted by mistake. A restore to a moment well before the mistake
must bring them back, or fail. With --control the clocks stay right.
With --by-command backups are made by command, and the moment is 5 s before any clock went wrong."""
from lib.real import *
from lib.wall_clock import set_clock

keys, by_command = ["cart:{west/u%d}" % i for i in range(100)], "--by-command" in sys.argv
now = lambda: time.strftime("%FT%TZ", time.gmtime())

with tempfile.TemporaryDirectory() as folder, \
        real(regions=("west", "east"), shards=2, top="" if by_command else f'[backup]\nto = "{folder_bucket(folder)}"\nencrypt = false') as c:
    url, conn = folder_bucket(folder), c.conn("west-1")
    skew = lambda by: [set_clock(c.procs[n].pid, by) for n in c.regions["west"]]
    back_up = lambda: need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void") if by_command else time.sleep(10)
    conn.load(("MSET", key, "kettle", "name:" + key[5:], "Ann") for key in keys)
    back_up(), time.sleep(3)
    moment = now()
    time.sleep(5)
    skew(0 if "--control" in sys.argv else 3)
    time.sleep(2)
    moment = moment if by_command else now()
    time.sleep(8)
    print("the mistake is at", now())
    conn.load(("DEL", key) for key in keys)
    time.sleep(10)
    skew(0)
    need(c.healthy("west-1"), "the trial is void: the cluster is not healthy")
    back_up()
    print(subprocess.run([c.binary, "backup", "list", "--from", url], capture_output=True, text=True).stdout.strip())
    failed, said = c.run("west-1", "restore", "--from", url, "--at", moment, "--match", "*", "--replace")
    print(f"restore --at {moment} exits with {failed}:", said.strip().splitlines()[0])
    time.sleep(3)
    back = until_answered(lambda: conn("EXISTS", *keys), 20, "no read")
    print(back, "of 100 carts came back")
    sys.exit(back != 100 and (not failed or "--control" in sys.argv))
