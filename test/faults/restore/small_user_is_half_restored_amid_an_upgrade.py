"""backups.md: "Each user is restored in one atomic write, up to 6 MiB", and "no client meets a user who is half restored".
All nodes run this release, but the upgrade is not finished. A user of 150 kB is restored with --replace, and the operator's link
is down for 12 s. A client must always find the user's balance. With --control, the link is down for 1 s."""
from lib.backups import *

nft = lambda *words: subprocess.run(["nft", *words], check=True, capture_output=True, text=True).stdout
isolate("-n")
with real("0afbe02d", shards=1, regions=("west", "east")) as c:
    c.binary, group, seen = build(c.dir), 4242, set()  # by that group, the firewall knows the restore's packets
    for n in c.names():
        c.stop(n), c.start(n), need(c.ready(n), "the trial is void: a node is not ready")
    url = folder_bucket(f"{c.dir}/backups")
    ask(c, "west-1", "MSET", "photo:{west/ann}", "x" * 150_000, "balance:{west/ann}", 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    nft(f"table inet cut {{ chain leaving {{ type filter hook output priority 0; meta skgid {group} meta length > 8000 counter drop; }}; }}")
    with subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", "west/ann", "--at", "latest", "--replace", "--break-sends"], group=group) as restore:
        need(c.wait(lambda: "packets 0 " not in nft("list table inet cut"), 30), "the trial is void: the restore sent nothing")
        nft(f"add rule inet cut leaving meta skgid {group} drop")
        time.sleep(1 if control else 12)
        threading.Timer(0.2, nft, ["delete table inet cut"]).start()
        while restore.poll() is None:
            seen.add(ask(c, "west-1", "GET", "balance:{west/ann}"))
    need(seen == {"100"}, f"a client has read the balances {seen}")
