"""Clients keep sending scripts that join long strings, each with a new text. The nodes must stay within twice their `memory` of 128 MiB.
With --control the strings are short."""
from lib.dev import *

MEMORY_MIB, SIZE = 128, 1000 if "--control" in sys.argv else 31 << 20


def peak_mib(node):
    with open(f"/proc/{node['pid']}/status") as status:
        fields = {name: int(kb) for name, kb in re.findall(r"(\w+):\s+(\d+) kB", status.read())}
    return fields["VmHWM"] - fields["RssFile"] >> 10


with cluster("--memory", f"{MEMORY_MIB}MiB", "--shards", "1") as c:
    deadline = time.monotonic() + 8

    def send(client):
        k = c.conn("eu-west")
        while time.monotonic() < deadline:
            k("EVAL", f"local s = ('x'):rep({SIZE}) return #(s .. s .. s .. s .. s) -- {time.monotonic()}", 1, "{eu-west/%d}" % client)

    clients = [threading.Thread(target=send, args=[i]) for i in range(8)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join()
    largest = max(map(peak_mib, c.nodes()))
    print(f"the largest node has had {largest} MiB")
    sys.exit(largest > 2 * MEMORY_MIB)
