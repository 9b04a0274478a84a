"""[backup] goes to a folder on a shared file system. One node reboots, and its share fails to mount, which leaves the empty mount point.
Later another node is restarted, and the first takes the backup over. Either the share must go on getting the changes, or status must say that it does not.
With --control the share is mounted."""
from lib.operator_kit import *
import glob

share = tempfile.TemporaryDirectory()
unmounted = set()


class Hosts(Real):
    def start(self, *names):
        for n in names:
            if n not in unmounted:
                super().start(n)
                continue
            os.makedirs(empty := f"{self.dir}/mount-point-{n}", exist_ok=True)
            with open(wrapper := f"{self.dir}/host-{n}", "w") as f:
                f.write(f'#!/bin/sh\nexec unshare -m sh -c \'mount --bind {empty} {share.name} && exec {self.binary} "$@"\' - "$@"\n')
            os.chmod(wrapper, 0o755)
            super().start(n, binary=wrapper)


url = folder_bucket(f"{share.name}/homestead")
with started(Hosts, shards=1, top=f'[backup]\nto = "{url}"\nencrypt = false') as c:
    key = "balance:{ann}"
    ask(c, "east-1", "SET", key, "old")
    need(c.wait(lambda: '"old"' in tool(c, "export", "--from", url).stdout, 40), "the trial is void: no backup")
    for n in c.regions["west"]:  # a rolling reboot of one region
        c.power_off(n)
        if n == "west-2" and not control:
            unmounted.add(n)
        time.sleep(6)
        c.start(n)
        need(c.ready(n), "the trial is void: not ready")
        time.sleep(6)
    ask(c, "east-1", "SET", key, "new")
    time.sleep(75)
    print(status := backup_status(c, "east-1"))
    print(tool(c, "backup", "list", "--from", url).stdout.strip(), "\nand now it is", now())
    print("under the empty mount point:", glob.glob("mount-point-*/*/*", root_dir=c.dir))
    print("the share has:", exported := tool(c, "export", "--from", url).stdout.strip())
    need('"new"' in exported or "fail" in status, "the backup stopped 90 s ago, and status says that it is up to date")
