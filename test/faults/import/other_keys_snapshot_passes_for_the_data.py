"""moving-data.md: the import stops if any copied keys of a restarted source differ, "unless the source shows that it loaded most of them from a snapshot".

The source's last snapshot has only 200 sessions, in database 1. Then 100 counters are made in database 0, and an import of that is interrupted.
The source restarts on the snapshot, which has none of the counters, and its application counts on in 60 of them. The import is run again, and must keep the only copies.
With --control the snapshot has no sessions. --same-db: the sessions are in database 0, and are deleted before the import."""
from lib.valkey import *

keys, db = ["sold:{s%d}" % i for i in range(100)], int("--same-db" not in sys.argv)
with real(regions=("west", "east"), shards=2) as c, valkey() as source:
    there = lambda commands: Conn(f"127.0.0.1:{source.port}").pipeline(commands)
    there([("SELECT", db), *(("SET", f"session:{i}", 1) for i in range(0 if "--control" in sys.argv else 200)), ("SAVE",), ("SELECT", 0), ("FLUSHDB",)])
    there([("SET", key, 5000) for key in keys])
    words = [c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1"), "--db", "0"]
    run = subprocess.Popen([*words, "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
    run.send_signal(signal.SIGINT), run.wait()
    source.restart()
    need(source.ask("EXISTS", *keys) == 0, "the trial is void: the source has its counters")
    there([("INCR", key) for key in keys[:60]])
    print("exit", subprocess.run(words, cwd=c.dir, timeout=60).returncode)
    got = until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "no read")
    need(got.count("5000") == len(keys), f"{got.count('1')} copies were overwritten, and {got.count(None)} deleted")
