"""When `backup create` ends, the backup has every write that was confirmed before it began.
Two runs of it overlap, as those of two machines with one timetable do. With --control they take turns."""
from lib.backups import *

with real(shards=1) as c:
    url, done = folder_bucket(f"{c.dir}/backups"), threading.Event()
    running = threading.Event()

    def write(region, pause):
        conn, n = c.conn(f"{region}-1"), 0
        while not done.wait(pause):
            if region == "west" or running.is_set():
                n += 1
                with contextlib.suppress(OSError):
                    conn("SET", f"page:{{{region}/u}}:{n % 50:02}", os.urandom(25_000).hex())

    def create():
        runs.append(tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr("west-1")))

    runs = []
    create()
    for region, pause in ("west", 0.004), ("east", 0.02):
        threading.Thread(target=write, args=(region, pause), daemon=True).start()
    for rounds in range(1, 7):
        time.sleep(6)
        running.set()
        pair = [threading.Thread(target=create) for _ in range(2)]
        for thread in pair:
            thread.start()
            control and thread.join()
        for thread in pair:
            thread.join()
        running.clear()
        if tool(c, "backup", "verify", "--from", url).returncode:
            break
    done.set()
    ask(c, "west-1", "SET", "order:{ann}", "kettle")
    create()
    print(f"after {rounds} rounds, {sum(run.returncode == 0 for run in runs)} of {len(runs)} runs have succeeded. The last, which ran alone, gives {said(runs[-1])}")
    print("verify gives", said(tool(c, "backup", "verify", "--from", url)))
    ask(c, "west-1", "DEL", "order:{ann}")
    print("restore gives", said(tool(c, "restore", "--from", url, "--partition", "ann", "--addr", c.addr("west-1"))))
    time.sleep(2)
    sys.exit(ask(c, "west-1", "GET", "order:{ann}") != "kettle")
