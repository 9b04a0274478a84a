"""With `init`'s default, a node's folder is /var/lib/homestead/NAME. This asks systemd itself, offline, whether the shipped unit, installed as
deploying.md says, is ordered after a `nofail` volume on that folder, on its store, or on its log. --control: the volume is on /var/lib/homestead."""
from lib.real import *

with tempfile.TemporaryDirectory() as scratch:
    binary, run = build(scratch), lambda *a, **k: subprocess.run(a, capture_output=True, text=True, **k)
    hashed = run(binary, "hash-password", input=PASSWORD).stdout.strip()
    open(f"{scratch}/cluster.toml", "w").write(run(binary, "init", "--example").stdout.replace("the output of: homestead hash-password", hashed))
    need(run(binary, "init", "cluster.toml", cwd=scratch).returncode == 0, "init failed")
    folder = re.search(r"(?m)^dir = '(.*)'", open(f"{scratch}/homestead-config/west-1/homestead.toml").read())[1]
    missed = []
    for point in ["/var/lib/homestead"] if "--control" in sys.argv else [folder, f"{folder}/store", f"{folder}/log"]:
        units, mount = tempfile.mkdtemp(dir=scratch), run("systemd-escape", "-p", "--suffix=mount", point).stdout.strip()
        open(f"{units}/homestead.service", "w").write(open("deploy/homestead.service").read().replace("/usr/local/bin/homestead", binary))
        open(f"{units}/{mount}", "w").write(f"[Mount]\nWhat=/dev/disk/by-label/data\nWhere={point}\nType=ext4\nOptions=nofail\n")
        os.mkdir(f"{units}/homestead.service.d")
        run("cp", f"{scratch}/homestead-config/west-1/volumes.conf", f"{units}/homestead.service.d")
        dump = run("systemd-analyze", "verify", f"{units}/{mount}", f"{units}/homestead.service", env={**os.environ, "SYSTEMD_LOG_LEVEL": "debug"}).stdout
        need("-> Unit homestead.service" in dump, "systemd did not load the unit")
        service = dump.split("-> Unit homestead.service")[1].split("-> Unit ")[0]
        if f"After: {mount}" not in service or f"Requires: {mount}" not in service:
            missed.append(point)
    need(not missed, f"the node's folder is {folder}, and the unit does not wait for a volume on {', '.join(missed)}")
    print("the unit waits for the volume")
