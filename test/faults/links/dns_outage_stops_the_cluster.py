"""The name servers stop answering, which harms nothing. Then the network drops all packets between nodes for 2 s. No address has changed,
and the records are good for 300 s, so all users must be able to write again within 10 s. Needs root and nft.
--first: only the first of the two name servers is silent. --control: both answer."""
from lib.resolver import *


def serves(c):
    with contextlib.suppress(OSError):
        return set(c.writable("east-1").values()) == {12}


use_names()
with real(shards=3, tls=True) as c:
    need(c.wait(lambda: serves(c), 20), "the trial is void: no writes from the start")
    silent.update(SERVERS[:0 if "--control" in sys.argv else 1 if "--first" in sys.argv else 2])
    ports = ", ".join(str(c.port(n) + 1) for n in c.names())
    subprocess.run(["nft", "table inet cut { chain c { type filter hook input priority 0; th dport { %s } drop; th sport { %s } drop; }; }" % (ports, ports)], check=True)
    time.sleep(2)
    subprocess.run(["nft", "delete table inet cut"], check=True)
    took = c.wait(lambda: serves(c), 40)
    figure = f"all could write {took} s after the cut" if took else f"40 s after the cut, of 12 users in each region these could write: {c.writable('east-1')}"
    need(took and took < 10, figure)
    print(figure)
