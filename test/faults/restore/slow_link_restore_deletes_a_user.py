"""A seller with 8 MB of small keys is restored with --replace, while the links from their region carry 1 MB/s. Ordinary writes work.
Afterwards the seller must have either the old keys or the restored ones. With --control the links are fast."""
from lib.operator_kit import *

with cluster() as c:
    url, addr, keys = folder_bucket(f"{c.dir}/backups"), c.nodes("eu-west")[0]["addr"], [f"order:{{eu-west/seller}}:{i}" for i in range(4000)]
    present = lambda: sum(until_answered(lambda: c.conn("eu-west")("EXISTS", *keys[i:i + 500]), 30, "the trial is void") for i in range(0, len(keys), 500))
    c.conn("eu-west").load((("SET", k, os.urandom(2000).decode(errors="surrogateescape")) for k in keys), 100)
    need(tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", addr).returncode == 0, "the trial is void: no backup")
    for other in () if control else set(REGIONS) - {"eu-west"}:
        c.fault("cap", "eu-west", other, "1MB")
    c.conn("eu-west").load((("SET", f"cart:{{eu-west/u{i}}}", os.urandom(2000).decode(errors="surrogateescape")) for i in range(4000)), 200)
    for attempt in 1, 2:
        done = tool(c, "restore", "--from", url, "--addr", addr, "--partition", "eu-west/seller", "--at", "latest", "--replace", timeout=300)
        print(said(done), f"\nthe seller has {present()} of {len(keys)} keys")
        if done.returncode == 0:
            break
    need(present() == len(keys), "the restore deleted the seller's keys, and cannot put them back")
