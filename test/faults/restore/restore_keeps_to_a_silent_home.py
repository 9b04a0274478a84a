"""backups.md: chosen users are restored "into the running cluster". promises.md: a dark region's users are taken over within seconds.

A large user of eu is restored through west. Amid the steps, eu goes dark: its nodes are silent, and refuse no connection. The others take its users over.
The restore must finish within 150 s, and so let the user's clients in again. With --control eu's nodes are killed, so that connections are refused."""
from lib.backups import *

with real(shards=3) as c:
    url, key = folder_bucket(f"{c.dir}/backups"), "balance:{eu/seller}"
    c.conn("eu-1").load([("SET", key, 100), *(("SET", f"offer:{{eu/seller}}:{i}", "x" * 200) for i in range(40_000))], 500)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    balance = lambda: c.conn("west-1").do(key, ("GET", key), options=("READ", "bounded"))
    run = subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1"), "--match", "offer:*", "--at", "latest", "--replace"])
    try:
        need(c.wait(lambda: "being restored" in str(balance()), 20), "the trial is void: no fence was seen")
        for n in c.regions["eu"]:
            c.procs[n].send_signal(signal.SIGKILL if control else signal.SIGSTOP)
        print("eu's other users can write after", c.wait(lambda: c.writable("west-1")["eu"] == 12, 30), "s")
        took = c.wait(lambda: run.poll() is not None, int(os.environ.get("PATIENCE", 150)))
        print(f"the restore ended after {took} s, with exit {run.poll()}. The seller gets: {balance()}")
        sys.exit(run.poll() != 0)
    finally:
        run.kill()
