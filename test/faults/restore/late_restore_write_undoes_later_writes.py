"""A write that is confirmed after `restore --partition --replace` has exited with 0 must stay. The user has 150 kB. The network between
the operator and the cluster is down for 15 s, from when the restore sends its write. With --control, it is down for 1 s."""
from lib.backups import *

nft = lambda *words: subprocess.run(["nft", *words], check=True, capture_output=True, text=True).stdout
isolate("-n")
with real(shards=1, regions=("west", "east")) as c:
    url, ports = folder_bucket(f"{c.dir}/backups"), {c.port(n) + more for n in c.names() for more in (0, 10_000)}
    read = lambda: ask(c, "west-1", "HS.DO", "{west/ann}", "READ", "strong", "RUN", 3, "MGET", "balance:{west/ann}", "order:{west/ann}")[1][0]
    ask(c, "west-1", "MSET", "photo:{west/ann}", "x" * 150_000, "balance:{west/ann}", 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "SET", "balance:{west/ann}", "mistake")

    nft(f"table inet cut {{ chain arriving {{ type filter hook input priority 0; tcp dport {ports} meta length > 8000 counter drop; }}; }}")
    with subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1"), "--partition", "west/ann", "--at", "latest", "--replace"]) as restore:
        need(c.wait(lambda: "packets 0 " not in nft("list table inet cut"), 30), "the trial is void: the restore sent nothing")
        nft(f"add rule inet cut arriving tcp dport {ports} drop; add rule inet cut arriving tcp sport {ports} drop")
        time.sleep(1 if control else 15)
        nft("delete table inet cut")
    need(restore.returncode == 0 and read() == ["100", None], "the trial is void: the user was not restored")

    ask(c, "west-1", "MSET", "balance:{west/ann}", 70, "order:{west/ann}", "kettle")
    print("confirmed after the restore's end:", read())
    after = c.wait(lambda: read() != ["70", "kettle"], 20)
    need(not after, f"confirmed writes are lost: {after} s later, the user has {read()}")
