"""`backup verify` names what is damaged or missing, and so nothing of a sound backup. It runs while the nodes prune theirs.
With --control they keep everything."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url = folder_bucket(folder)
    with real(shards=4, top=f'[backup]\nto = "{url}"\nencrypt = false\nevery = "2s"\nkeep = "{"1h" if control else "8s"}"\n') as c:
        c.conn("west-1").load((("SET", f"cart:{{u{i}}}", os.urandom(200).hex()) for i in range(30_000)), 500)
        time.sleep(8)
        runs, end = [], time.monotonic() + 12
        while time.monotonic() < end:
            runs.append(tool(c, "backup", "verify", "--from", url))
        c.close()
        need(tool(c, "backup", "verify", "--from", url).returncode == 0, "the backup really is damaged")
        failed = [run for run in runs if run.returncode]
        print(f"{len(failed)} of {len(runs)} runs failed", *map(said, failed[:1]))
        sys.exit(bool(failed))
