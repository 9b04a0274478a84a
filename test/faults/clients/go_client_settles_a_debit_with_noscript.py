"""A Write debits by EVALSHA, and ends in an *UnknownError, though it has run. The client's nodes restart, and so forget their scripts.
WriteOnce with the error's id should give the debit's reply, or stay unknown. It gives a plain error, NOSCRIPT, as for a write that never ran.
With --control no node restarts. With --password the write is a plain DECRBY, and it is a changed password that passes for its outcome."""
from lib.go_client import *

KEY, control, password = "balance:{us-west/ada}", "--control" in sys.argv, "--password" in sys.argv
with cluster("--memory", "128MiB", "--shards", "2") as c:
    plain = {n["config"]: open(n["config"]).read() for n in c.nodes()}

    def restart(region, secret):
        hashed = subprocess.run([c.binary, "hash-password"], input=secret, capture_output=True, text=True).stdout.strip()
        c.fault("kill", *(names := [n["name"] for n in c.nodes(region)]))
        for n in c.nodes(region) if password else ():
            open(n["config"], "w").write(plain[n["config"]] + f'\n[[user]]\nname = "shop"\nright = "write"\npassword_hash = "{hashed}"\n')
        c.fault("start", *names)
        c.await_ready(60)

    if password:
        restart(None, "correct-horse")
        app, east, debit = GoClient(c, Username="shop", Password="correct-horse"), c.conn("us-east"), ("DECRBY", KEY, 100)
        east("AUTH", "shop", "correct-horse")
    else:
        sha, = {Conn(n["addr"])("SCRIPT", "LOAD", "return redis.call('DECRBY', KEYS[1], ARGV[1])") for n in c.nodes()}
        app, east, debit = GoClient(c), c.conn("us-east"), ("EVALSHA", sha, 1, KEY, 100)
    for _ in range(20):
        need(not (r := app("Write", KEY, ("SET", KEY, 1000), seconds=20))["error"], f"the trial is void: {r}")
    first = app("Write", KEY, debit, seconds=0.04)
    time.sleep(2.5)
    need(first["unknown"] and east("GET", KEY) == "900", f"the trial is void: {first}")
    if not control:
        restart("us-west", "another-horse")
    again = app("WriteOnce", KEY, debit, id=first["unknown"], seconds=15)
    print("Write:", first["error"], "\nWriteOnce:", again["error"] or again["values"], "\nan *UnknownError:", bool(again["unknown"]), "\nbalance:", east("GET", KEY))
    sys.exit(not (again["values"] == [900] or again["unknown"]))
