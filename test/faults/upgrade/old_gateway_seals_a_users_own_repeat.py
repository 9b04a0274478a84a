"""T5: for a day, a repeat of a ONCE id gets the first outcome. upgrading.md: "Upgrade gateways of v0.7.0 at any time before the next upgrade".

The upgrade is finished, and a gateway still runs v0.7.0. Through it, a user with patterns debits by a script that uses an undeclared key.
The gateway is then upgraded, and the same user repeats the request, as after a reply that the restart has cut off.
With --control the gateway is upgraded before the debit."""
from lib.backups import *

KEY = "balance:{west/ann}"
DEBIT = "EVAL", "redis.call('INCR', KEYS[1] .. ':debits') return redis.call('DECRBY', KEYS[1], 100)", 1, KEY
os.environ["HOMESTEAD_PASSWORD"] = PASSWORD


class WithUsers(Real):
    def run(self, at, *words, **options):
        return super().run(at, *words, "--user", "operator", **options)


def debit():
    def attempt():
        conn = c.conn("door")
        conn("AUTH", "shop", PASSWORD)
        reply = conn.do(KEY, DEBIT, options=("ONCE", "order-17"))
        return reply[1][0] if isinstance(reply, list) else reply if reply.startswith(("TRYAGAIN", "UNKNOWN", "LOADING")) else str(reply)
    return until_answered(attempt, 30, "the trial is void: no answer")


with tempfile.TemporaryDirectory() as folder:
    old, new = build(folder, "0afbe02d"), build(folder)
    hashed = subprocess.run([old, "hash-password"], input=PASSWORD, capture_output=True, text=True).stdout.strip()
    user = lambda name, right, more="": f'[[user]]\nname = "{name}"\nright = "{right}"\npassword_hash = "{hashed}"\n{more}\n'
    c = WithUsers(old, folder, regions=("west", "east"), shards=1, top=user("operator", "admin") + user("shop", "write", 'keys = ["balance:*"]'))
    try:
        c.gateways["west"] = ["door"]
        c.init(), c.start(*c.names(), "door"), c.found()
        need(c.healthy("west-1"), "the trial is void: no cluster")
        c.binary = new
        for n in c.names() + ["door"] * control:
            c.stop(n), c.start(n)
            need(c.ready(n), "the trial is void: a node is not ready")
        need(c.wait(lambda: c.run("west-1", "finish-upgrade")[0] == 0, 60) and c.healthy("west-1"), "the trial is void: the upgrade was not finished")
        time.sleep(2)
        print("the debit:", first := debit())
        c.stop("door"), c.start("door")
        print("its repeat:", again := debit())
        sys.exit(first != -100 or again != first)
    finally:
        c.close()
