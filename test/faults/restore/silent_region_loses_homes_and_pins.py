"""Users keep their homes and pins in a whole restore, if the new cluster has regions of the same names.
One region of the new cluster stalls for three seconds as the restore begins. With --control it does not."""
from lib.backups import *

users = [f"seller{i}" for i in range(20)]
with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=2) as old:
        for user in users:
            ask(old, "eu-1", "SET", f"stock:{{{user}}}", 5)
            ask(old, "eu-1", "HS.MOVE", f"{{{user}}}", "eu", "PIN")
        need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    with real(shards=2) as new:
        stalled = [] if control else [new.procs[n] for n in new.regions["eu"]]
        for process in stalled:
            process.send_signal(signal.SIGSTOP)
        threading.Timer(3, lambda: [process.send_signal(signal.SIGCONT) for process in stalled]).start()
        restore = lambda: tool(new, "restore", "--from", url, "--addr", new.addr("west-1"))
        if (done := restore()).returncode:
            print("the first run:", said(done))
            need(new.healthy("west-1", 60), "the trial is void: the region did not return")
            done = restore()
        print(done.stderr + done.stdout + f"exit {done.returncode}")
        time.sleep(3)
        need(new.healthy("west-1", 60), "the trial is void: the region did not return")
        time.sleep(3)
        homes = [new.conn("west-1").home(f"{{{user}}}") for user in users]
        kept = sum(home["lane"] == "eu" and bool(home["pinned"]) for home in homes)
        print(f"{kept} of {len(users)} users are still pinned to eu; the first has {homes[0]}")
        sys.exit(kept != len(users))
