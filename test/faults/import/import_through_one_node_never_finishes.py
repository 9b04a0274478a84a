"""moving-data.md: without a way to each shard of the source, "the import stops before it writes", and `--keys-only` does without.

A firewall lets the import reach one node of the source, which holds only some of the shards. It must refuse without writing, and then finish with --keys-only.
With --control it reaches all nodes."""
from lib.backups import *

isolate("-n")
with real(shards=1, regions=("west", "east"), port=15200) as target, real(shards=3, size=6, regions=("west", "east")) as source:
    source.conn("west-1").load(("SET", f"order:{{{i}}}", "paid") for i in range(500))
    ports = ", ".join(str(source.port(n)) for n in source.names()[1:])
    control or subprocess.run(["nft", f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}"], check=True)
    os.chdir(target.dir)
    run = lambda *flags: tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"), *flags)
    if not control:
        print(said(refused := run()))
        need(refused.returncode == 1 and "--keys-only" in refused.stderr and ask(target, "west-1", "DBSIZE") == 0, "it did not refuse before writing")
    done = run() if control else run("--keys-only")
    print(*done.stderr.splitlines()[-3:], sep="\n")
    sys.exit(done.returncode)
