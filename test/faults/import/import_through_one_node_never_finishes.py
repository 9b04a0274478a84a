"""moving-data.md: copying ONCE ids takes "a way to each of its nodes. The import says so if it lacks a right or a way."

A firewall lets the import reach one node of the source, which holds only some of the shards. It must finish, as it did before, and as it does if it reaches only a gateway.
With --control it reaches all nodes."""
from lib.backups import *

isolate("-n")
with real(shards=1, regions=("west", "east"), port=15200) as target, real(shards=3, size=6, regions=("west", "east")) as source:
    source.conn("west-1").load(("SET", f"order:{{{i}}}", "paid") for i in range(500))
    ports = ", ".join(str(source.port(n)) for n in source.names()[1:])
    control or subprocess.run(["nft", f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}"], check=True)
    os.chdir(target.dir)
    done = tool(target, "import", "--from", "redis://" + source.addr("west-1"), "--addr", target.addr("west-1"))
    print(*done.stderr.splitlines()[-3:], sep="\n")
    sys.exit(done.returncode)
