"""moving-data.md: "The source must allow SCAN, DUMP, PEXPIRETIME or PTTL, INFO and TIME", and following needs "permission for CLIENT TRACKING".

A Valkey's user has just those, and imports with and without --follow. A third also has CLIENT SETNAME, to show the second gap.
With --control all have CLIENT SETNAME and PING too."""
from lib.backups import *
from lib.valkey import valkey

listed = "+scan +dump +pexpiretime +pttl +info +time +client|tracking".split() + ["+client|setname", "+ping"] * control
with real(regions=("west", "east"), shards=2) as c, valkey() as v:
    v.ask("SET", "a", "1")
    os.environ["HOMESTEAD_SOURCE_PASSWORD"], failed = "pw", False
    for i, (more, flags) in enumerate([([], []), ([], ["--follow"]), (["+client|setname"], ["--follow"])]):
        v.ask("ACL", "SETUSER", f"u{i}", "on", ">pw", "~*", *listed, *more)
        p = subprocess.Popen(["timeout", "60", c.binary, "import", "--addr", c.addr("west-1"), "--from", f"redis://u{i}@127.0.0.1:7000",
                              "--state", f"{c.dir}/state{i}", "--replace", *flags], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        verdict = ""
        for line in p.stderr:
            if line.startswith("Following."):
                print(file=p.stdin, flush=True)
            elif line.startswith(("homestead:", "The cluster equals")):
                verdict = line.strip()
        print(*more, *flags, f"exit {p.wait()}: {verdict}")
        failed |= p.returncode != 0
    sys.exit(failed)
