"""[backup] goes on through an upgrade from v0.8.0, back again, and onward. Until the upgrade is finished, v0.8.0 reads all of it.
Afterwards it has one span, and a moment of each stage."""
from lib.backups import *

with tempfile.TemporaryDirectory() as folder:
    url, new, moments = folder_bucket(f"{folder}/backups"), build(folder), {}
    with real("affb8150", regions=("west", "east"), shards=2, top=f'[backup]\nto = "{url}"\nencrypt = false\nevery = "30s"') as c:
        old = c.binary
        run = lambda binary, *words: subprocess.run([binary, *words, "--from", url], capture_output=True, text=True, timeout=60)

        def stage(name, *readers):
            ask(c, "west-1", "MSET", "stage:{ann}", name, "card:{ann}", "kept")
            ask(c, "west-1", "SET", f"card:{{{name}}}", "secret")
            moments[name] = now()
            time.sleep(1.5)
            ask(c, "west-1", "HS.ERASE", f"{{{name}}}")
            for reader in readers:
                need(c.wait(lambda: f'"{name}"' in (text := run(reader, "export").stdout) and "secret" not in text, 60), f"the backup lacks the stage {name}")
                need(c.wait(lambda: run(reader, "backup", "verify").returncode == 0, 5), said(run(reader, "backup", "verify")))

        def roll(binary, names):
            for n in names:
                c.stop(n)
                c.start(n, binary=binary)
                need(c.ready(n), "the trial is void: a node is not ready")

        need(c.wait(lambda: run(old, "backup", "verify").returncode == 0, 60), "the trial is void: no backup")
        stage("before", old, new)
        roll(new, c.regions["west"])
        stage("mixed", old, new)
        roll(new, c.regions["east"])
        stage("upgraded", old, new)
        roll(old, c.names())
        stage("back", old, new)
        roll(new, c.names())
        need(c.wait(lambda: c.run("west-1", "finish-upgrade", binary=new)[0] == 0, 30), "the trial is void: the upgrade was not finished")
        need(c.wait(lambda: json.load(open(f"{folder}/backups/backup.json"))["format"] > 7, 40), "the backup stays in the old format")
        stage("finished", new)
        need(c.healthy("west-1", binary=new), c.run("west-1", "status", binary=new)[1])
        listing = run(new, "backup", "list", "--json")
        need(listing.returncode == 0 and len(json.loads(listing.stdout)["moments"]) == 1, listing.stdout + listing.stderr)
        for name, moment in moments.items():
            exported = run(new, "export", "--at", moment)
            need(f'"{name}"' in exported.stdout and "secret" not in exported.stdout, f"the stage {name} gives {exported.stdout} {said(exported)}")
