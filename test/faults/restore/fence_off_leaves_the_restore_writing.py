"""backups.md: "To give a restore up and serve what it has written, send `HS.FENCE OFF`. It cannot be resumed after that."

60,000 balances of 100 are backed up, and a whole restore begins. The operator gives it up with HS.FENCE OFF. Clients then set 300 balances
that are absent to 777. Those confirmed writes must stay.
--paused: the run stands still (Ctrl-Z, a closed laptop) from before the order until 30 s after it, which is past its lease.
--control: the operator stops the run with Ctrl-C first."""
from lib.backups import *

keys = ["balance:{u%d}" % i for i in range(60_000)]
with tempfile.TemporaryDirectory() as backup:
    with real(shards=1, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", k, 100) for k in keys)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(backup))[0] == 0, "the trial is void: no backup")
    with real(shards=1, regions=("west", "east")) as c:
        conn, paused = c.conn("west-1"), "--paused" in sys.argv
        run = subprocess.Popen([c.binary, "restore", "--from", f"file://{backup}", "--addr", c.addr("west-1")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            while not isinstance(size := time.sleep(0.05) or conn("DBSIZE"), int) or size < 500:
                need(run.poll() is None, "the trial is void: the run ended too soon")
            if control:
                run.send_signal(signal.SIGINT), run.wait()
            elif paused:
                run.send_signal(signal.SIGSTOP)
            print("HS.FENCE OFF:", ask(c, "west-1", "HS.FENCE", "OFF"))
            some = keys[::200]
            mine = [k for k, r in zip(some, conn.pipeline([("SET", k, 777, "NX") for k in some])) if r == "OK"]
            need(mine, "the trial is void: no write was confirmed")
            if paused:
                time.sleep(30), run.send_signal(signal.SIGCONT)
            print("restore:", run.communicate(timeout=200)[0].strip().splitlines()[-1], f"(exit {run.returncode})")
        finally:
            run.kill()
        got = until_answered(lambda: conn.pipeline([("GET", k) for k in mine]), 20, "the trial is void: no read")
        print(f"{len(got) - got.count('777')} of {len(mine)} confirmed writes are lost; the values are {set(got)}")
        sys.exit(set(got) != {"777"})
