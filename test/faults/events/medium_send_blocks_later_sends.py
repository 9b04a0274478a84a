"""The links of us-west slow down to 100 kB/s, and a user in Europe sends 240 kB (under the 256 KiB from which a write is
judged too large for a link) to Bob in us-west. That send is retried for ever and never recorded as failed, so small sends of
other users wait behind it. With --control it has 300 kB: it fails after ten seconds, and the others arrive."""
from lib.dev import *

with cluster("--memory", "512MiB", "--shards", "1") as c:
    k, visitor = c.conn("eu-west"), c.conn("us-east")
    for conn in k, visitor:
        conn.sock.settimeout(60)
        conn("HS.CLIENT", "NOMOVE", "ON")
    for other in REGIONS[1:]:
        c.fault("cap", "us-west", other, "100KB")
    time.sleep(5)
    send = lambda who, *command: until_answered(lambda: k.do("{eu-west/%s}" % who, ("HS.SEND", *command), options=("ONCE", 1)), 30, "the trial is void")
    send("ann", "SET", "photo:{us-west/bob}", noise(300_000 if "--control" in sys.argv else 240_000))
    time.sleep(15)
    send("cy", "INCRBY", "balance:{us-west/bob}", 5)
    send("di", "INCRBY", "balance:{us-west/eve}", 5)
    deadline, writes = time.monotonic() + 80, []
    while (got := [k("GET", "balance:{us-west/%s}" % u) for u in ("bob", "eve")]) != ["5", "5"] and time.monotonic() < deadline or len(writes) < 10:
        writes.append(visitor("INCR", "n:{us-west/visitor}"))
        time.sleep(0.5)
    print(f"small sends to Bob and Eve: {got}; failures recorded: {k('XLEN', 'homestead:send-errors')}")
    print(f"a visitor's small writes to us-west: {sum(isinstance(w, Error) for w in writes)} of {len(writes)} failed", {w for w in writes if isinstance(w, Error)})
    status = subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True).stdout
    print(*(line for line in status.splitlines() if "Sends" in line or "healthy" in line), sep="\n")
    sys.exit(got != ["5", "5"])
