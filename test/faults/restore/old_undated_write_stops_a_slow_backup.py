"""backups.md: run `backup create` "again to add the changes since, or to resume after an interruption". The journal: it waits only "for as long as
undated writes keep coming".

After a first backup, one region's clocks are 3 s fast for four seconds, and are then set right. The cluster is healthy, and takes 6 MB of writes.
`backup create` then gets 150 kB/s for the shard, as each of 128 shards would on a link of 20 MB/s. It must add the changes, or at least go on when it is repeated.
With --control the clocks stay right."""
from lib.backups import *
from lib.wall_clock import set_clock

with real(shards=1, regions=("west", "east")) as c:
    url, conn = folder_bucket(f"{c.dir}/backup"), c.conn("west-1")
    create = lambda: tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr("west-1"), timeout=400)
    conn.load([("SET", "a:{west/u}", 1)])
    need(create().returncode == 0, "the trial is void: no backup")
    for by in (3, 0):
        for n in c.regions["west"] * (not control):
            set_clock(c.procs[n].pid, by)
        for i in range(20):
            conn("SET", "a:{west/u}", i), time.sleep(0.2)
    need(c.healthy("west-1"), "the trial is void: not healthy")
    conn.load((("SET", "k:{west/u%d}" % i, noise(3000)) for i in range(2000)), 100)
    time.sleep(5)
    tc = lambda line: subprocess.run(["tc", *line.split()], check=True)
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    tc("qdisc add dev lo root handle 1: htb"), tc("class add dev lo parent 1: classid 1:1 htb rate 150kbps")
    for n in c.names():  # only replies to clients
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {c.port(n)} 0xffff flowid 1:1")
    for attempt in range(2):
        done, ms = timed_ms(create)
        print(f"after {ms / 1000:.0f} s,", said(done), "| status exits with", c.run("west-1", "status")[0])
        if not done.returncode:
            break
    print("the backup has", keys := len(tool(c, "export", "--from", url).stdout.splitlines()), "of 2001 keys")
    sys.exit(keys != 2001)
