"""backups.md: when `backup create` ends, "the backup has every write that was confirmed before it began". A moment has no write
that began over a second after it.

Two regions take plain writes. One's clocks are set an hour ahead for 10 s, and `backup create` runs begin just before and just after
that step, each adding to a backup of its own. For each that exits with 0, the default moment is exported, and compared with the clients' record.
It depends on timing, so it tries up to seven times. With --control the clocks are left alone."""
from lib.backups import *
from lib.wall_clock import set_clock

seconds = lambda text: datetime.datetime.fromisoformat(re.search(r"(?:as of|up to) ([^Z]{19,26})", text)[1] + "+00:00").timestamp()
with real(shards=2, regions=("west", "east")) as c:
    writes, done, runs, wrong = [], threading.Event(), [], 0

    def write(region):
        conn, i = c.conn(f"{region}-1"), 0
        while not done.wait(0.05):
            i, began = i + 1, time.time()
            if isinstance(conn("RPUSH", f"log:{{{region}/{i % 6}}}", f"{region}{i}"), int):
                writes.append((f"{region}{i}", began, time.time()))

    def clocks(ahead):
        for n in c.regions["east"] * (not control):
            set_clock(c.procs[n].pid, ahead)
    for region in c.regions:
        threading.Thread(target=write, args=(region,), daemon=True).start()
    for turn in range(7):
        earlier = [subprocess.Popen([c.binary, "backup", "create", "--no-encrypt", "--to", folder_bucket(f"{c.dir}/backup{turn}-{i}"), "--addr", c.addr("west-1")],
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i in range(20)]
        need(not any(p.wait() for p in earlier), "the trial is void: no first backup")
        time.sleep(3)
        runs = []
        for i in range(20):
            if i == 5:
                clocks(3600)
                step = time.time()
            url = f"file://{c.dir}/backup{turn}-{i}"
            runs.append((url, time.time(), subprocess.Popen([c.binary, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr(["west-1", "east-1"][i % 2])],
                                                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)))
            time.sleep(0.3)
        time.sleep(8), clocks(0)
        runs = [(url, began, p.communicate(timeout=90)[0], p) for url, began, p in runs]
        time.sleep(0.5)
        for url, began, claim, p in runs:
            if p.returncode or (export := tool(c, "export", "--from", url)).returncode:
                print(f"begun at {began - step:+.1f} s:", said(export) if not p.returncode else "failed")
                wrong += not p.returncode
                continue
            at, has = seconds(export.stderr), {v for line in export.stdout.splitlines() for v in json.loads(line)["value"]}
            missing = [w for w, _, confirmed in writes if confirmed < began and w not in has]
            late = [sent - at for w, sent, _ in writes if sent > at + 1.2 and w in has]
            if missing or late:
                wrong += 1
                print(f"begun at {began - step:+.1f} s, says it has every write up to {seconds(claim) - step:+.1f}. Its latest moment is {at - step:+.1f}, which lacks "
                      f"{len(missing)} writes confirmed before it began, and has {len(late)} begun up to {max(late, default=0):.1f} s after the moment")
        print(wrong, "of", len(runs), "backups are wrong")
        if wrong:
            break
    done.set(), time.sleep(0.5)
    sys.exit(wrong > 0)
