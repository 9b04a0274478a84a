"""erasing.md: a send that is on its way to the user fails, as does one in the next 2 s.

All senders and receivers live in east, whose clocks are right throughout. No link is cut and no node stops. A send that is followed by its
receiver's erasure must leave no key, and one that comes 2.1 s after the erasure's reply must arrive.
By default regions have five nodes, and two of west's are steadily 0.8 s fast. With --step they have three, and west's clocks go 0.8 s fast and
back, every 3 s. With --control all clocks stay right. With --only-revivals no send follows an erasure, so that the first check stands by itself."""
from lib.backups import *
from lib.wall_clock import set_clock
import itertools

step, only_revivals = "--step" in sys.argv, "--only-revivals" in sys.argv

def pairs(c, name, meanwhile):
    gone, back, done = [], [], threading.Event()
    def work(t):  # most spend their time waiting
        conn = c.conn(f"east-{t % 3 + 1}")
        conn.sock.settimeout(60)
        for i in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            sender, key = f"{{east/s{name}.{t}.{i}}}", f"{{east/r{name}.{t}.{i}}}"
            send, erase = lambda: conn("HS.DO", sender, "RUN", 4, "HS.SEND", "SET", key, "secret"), lambda: conn("HS.ERASE", key)
            first, second, kind = (send, erase, gone) if t < 4 else (erase, send, back)
            if not isinstance(first(), Error) and not time.sleep(0 if t < 4 else 2.1) and not isinstance(second(), Error):
                kind.append((key, sender))
    threads = [threading.Thread(target=work, args=(t,)) for t in range(4 if only_revivals else 88)]
    [t.start() for t in threads], meanwhile(), done.set(), [t.join() for t in threads], time.sleep(5)
    has = lambda ps, key: until_answered(lambda: c.conn("east-1").pipeline([("EXISTS", key(*p)) for p in ps]), 40, "no read")
    revived = sum(has(gone, lambda k, s: k))
    failed = [s for (_, s), h in zip(back, has(back, lambda k, s: "homestead:send-errors:" + s)) if h]
    need(gone and (back or only_revivals), "the trial is void: no writes")
    print(f"{name}: {revived} of {len(gone)} erased users have a key again; {len(failed)} of {len(back)} sends after an erasure failed")
    if failed:
        print("   ", ask(c, "east-1", "XRANGE", "homestead:send-errors:" + failed[0], "-", "+"))
    return revived + len(failed)

with real(shards=6, regions=("west", "east"), size=3 if step else 5) as c:
    def clocks(nodes, ahead, rest):
        [set_clock(c.procs[n].pid, 0 if control else ahead) for n in nodes], time.sleep(rest)
    if step:
        bad = pairs(c, "steps", lambda: [clocks(c.regions["west"], x, 3) for x in (.8, 0, .8, 0)])
    else:
        for two in itertools.islice(itertools.combinations(c.regions["west"], 2), 3):
            clocks(two, .8, 5)
            if bad := pairs(c, "+".join(two), lambda: time.sleep(2)):
                break
            clocks(two, 0, 0)
    need(not bad, "FAIL: sends and erasures within a region whose clocks are right were reordered")
