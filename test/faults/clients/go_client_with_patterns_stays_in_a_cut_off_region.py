"""The Go client signs in as a user that is held to patterns of keys. Its region is cut off, and the others take its users over.
The client never turns to them: every read and write fails for as long as the cut lasts. With --control the user has no patterns."""
from lib.go_client import *

KEY = "cart:{us-west/ada}"
with cluster("--memory", "128MiB", "--shards", "2") as c:
    hashed = subprocess.run([c.binary, "hash-password"], input="correct-horse", capture_output=True, text=True).stdout.strip()
    c.fault("kill", *REGIONS)
    for node in c.nodes():
        with open(node["config"], "a") as f:
            f.write(f'\n[[user]]\nname = "shop"\nright = "write"\npassword_hash = "{hashed}"\n' + ("" if "--control" in sys.argv else 'keys = ["cart:*"]\n'))
    c.fault("start", *REGIONS)
    c.await_ready(60)
    app = GoClient(c, Username="shop", Password="correct-horse")
    for _ in range(10):
        need(not (r := app("Write", KEY, ("INCR", KEY), seconds=20))["error"], f"the trial is void: {r}")
    c.fault("cut", "us-west")
    east = c.conn("us-east")
    need(east("AUTH", "shop", "correct-horse") == "OK", "the trial is void: no sign-in")
    until_answered(lambda: east("INCR", KEY), 30, "the trial is void: no takeover")
    results = [app(op, KEY, (command, KEY)) for op, command in [("Read", "GET"), ("Write", "INCR")] * 3]
    for r in results:
        print(f"{r['seconds']:.1f} s:", r["error"] or r["values"])
    print("us-east meanwhile:", east("INCR", KEY))
    sys.exit(any(r["error"] for r in results[2:]))
