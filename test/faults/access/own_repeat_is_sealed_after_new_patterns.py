"""The Go client debits by a script that uses an undeclared key, and ends in an *UnknownError, though it has run. The operator then holds
that same user to patterns, which cover all its keys. WriteOnce with the error's id should give the debit's reply, or stay unknown.
It gives a plain error, as for a write that failed. With --control the user has had other patterns from the start."""
from lib.go_client import *

KEY, control = "balance:{us-west/ada}", "--control" in sys.argv
DEBIT = "EVAL", "redis.call('INCR', KEYS[1] .. ':debits') return redis.call('DECRBY', KEYS[1], 100)", 1, KEY
with cluster("--memory", "128MiB", "--shards", "1") as c:
    plain = {n["config"]: open(n["config"]).read() for n in c.nodes()}
    hashed = subprocess.run([c.binary, "hash-password"], input="correct-horse", capture_output=True, text=True).stdout.strip()

    def restart(keys):
        c.fault("kill", *REGIONS)
        for path, text in plain.items():
            open(path, "w").write(text + f'\n[[user]]\nname = "shop"\nright = "write"\npassword_hash = "{hashed}"\n{keys}\n')
        c.fault("start", *REGIONS)
        c.await_ready(60)

    restart('keys = ["*"]' if control else "")
    app, east = GoClient(c, Username="shop", Password="correct-horse"), c.conn("us-east")
    east("AUTH", "shop", "correct-horse")
    for _ in range(5):
        for _ in range(20):
            need(not (r := app("Write", KEY, ("SET", KEY, 1000), seconds=20))["error"], f"the trial is void: {r}")
        first = app("Write", KEY, DEBIT, seconds=0.05)
        time.sleep(2.5)
        if ran := first["unknown"] and east("GET", KEY) == "900":
            break
    need(ran, f"the trial is void: {first}")
    restart('keys = ["balance:*"]')
    again = app("WriteOnce", KEY, DEBIT, id=first["unknown"], seconds=20)
    print("WriteOnce:", again["error"] or again["values"], "\nan *UnknownError:", bool(again["unknown"]), "\nbalance:", app("Read", KEY, ("GET", KEY), seconds=20)["values"])
    sys.exit(not (again["values"] == [900] or again["unknown"]))
