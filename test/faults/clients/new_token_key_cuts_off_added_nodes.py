"""An operator follows security.md's "Removing a member" after a break-in: replaces west-2 by west-4, writes a new token.key, runs init,
and restarts the nodes one at a time. The gateway, which has run since before west-4 was added, is to come last.
Its clients use no tokens, so they must see no error and no slow write, or else status must not say that all is well.
--all: west's other two nodes had been replaced earlier, too.
--control: the token key stays."""
from lib.real import *
import collections

with real(tls=True) as c:
    c.gateways["west"] = ["gate"]
    c.init(), c.start("gate"), c.ready("gate")
    for old, new in [("west-1", "west-5"), ("west-3", "west-6")] * ("--all" in sys.argv) + [("west-2", "west-4")]:
        c.regions["west"].append(new), c.init(), c.start(new), time.sleep(3)
        need(c.run(new, "nodes", "replace", old, new)[0] == 0, "the trial is void: no replacement")
        c.stop(old), c.regions["west"].remove(old)
    if "--control" not in sys.argv:
        open(c.dir + "/homestead-config/token.key", "w").write(os.urandom(32).hex() + "\n")
    c.init(), time.sleep(5)
    phase, outcomes, done = "before", collections.defaultdict(collections.Counter), False

    def user(i):
        conn = c.conn("gate")
        while not done:
            reply, ms = timed_ms(lambda: conn("INCR", "n{west/%d}" % i))
            outcomes[phase][reply if isinstance(reply, Error) else "ok" if ms < 500 else "over 500 ms"] += 1
            time.sleep(0.1)

    users = [threading.Thread(target=user, args=(i,), daemon=True) for i in range(24)]
    [u.start() for u in users], time.sleep(3)
    for phase in c.regions["west"]:
        c.stop(phase), c.start(phase), c.ready(phase), time.sleep(12)
    phase = "afterwards"
    time.sleep(10)
    failed, status = c.run("west-4", "status")
    done = True
    [u.join() for u in users]
    for phase, counts in outcomes.items():
        print(phase, dict(counts))
    print("status exits with", failed, status if failed else "", "; the gateway's /readyz:", c.http("gate", "/readyz")[9:12])
    print(*[line[:330] for line in open(c.dir + "/gate.log") if "token key" in line][:1])
    sys.exit(sum(n for counts in outcomes.values() for outcome, n in counts.items() if outcome != "ok") > 24)
