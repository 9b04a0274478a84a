"""`init` again, and a restart of one node at a time, "changes users, hosts, ports, sizes and round trips".
Each restart waits for /readyz, as the manual says, though only for 8 s. Meanwhile users of each region write through a node that is up.
By default every node's port changes, the last one's in a second round. With --one only the first node's does. --control: none does."""
from lib.real import *

with real() as c:
    live, done, refused, longest = {n: c.addr(n) for n in c.names()}, threading.Event(), [], {}

    def user(region):
        last = time.monotonic()
        while not done.wait(0.05):
            with contextlib.suppress(OSError, StopIteration):
                at = next(a for n, a in reversed(list(live.items())) if n.startswith(region))
                if isinstance(reply := Conn(at)("SET", f"cart:{{{region}/u{os.urandom(1)[0] % 24}}}", 1), Error):
                    refused.append(reply)
                else:
                    last = time.monotonic()
            longest[region] = max(longest.get(region, 0), time.monotonic() - last)

    users = [threading.Thread(target=user, args=(r,), daemon=True) for r in c.regions]
    for u in users:
        u.start()
    stuck, every = {}, c.names()
    for moved in [[]] if "--control" in sys.argv else [every[:1]] if "--one" in sys.argv else [every[:-1], every[-1:]]:
        for n in moved:
            c.ports[n] = 15000 + 3 * every.index(n)
        c.init()
        for n in every:
            del live[n]
            c.stop(n)
            c.start(n)
            time.sleep(5 if "--one" in sys.argv and n == "west-1" else 0)  # until it has taken its leads back
            if not c.ready(n, 8):
                stuck[n] = c.http(n, "/readyz").strip().split("\n")[-1]
            live[n] = c.addr(n)
    done.set()
    print(*stuck.items(), sep="\n")
    figure = f"{len(stuck)} of {len(c.names())} restarted nodes never became ready; {len(refused)} writes failed, and a region's user could not write for {max(longest.values()):.0f} s"
    need(not stuck and max(longest.values()) < 3, figure)
    print(figure)
