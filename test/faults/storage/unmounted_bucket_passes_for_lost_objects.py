"""Nodes keep history in a folder on a share, which is unmounted for some seconds while an export reads the shard.
No follower may call itself damaged, and nothing may go to the disk beneath the mount point."""
from lib.bucket_outage import *

isolate("-m")
with tempfile.TemporaryDirectory() as folder:
    os.mkdir(volume := f"{folder}/volume"), os.mkdir(share := f"{folder}/share")
    mount = lambda: subprocess.run(["mount", "--bind", volume, share], check=True)
    unmount = lambda: subprocess.run(["umount", "--lazy", share], check=True)
    mount()
    try:
        with history_in(folder_bucket(f"{share}/history")) as c:
            unmount()
            read_for_a_while(c)
            beneath = os.listdir(share)
            mount()
            expect_no_damage(c)
            need(not beneath, f"the disk beneath the mount point has {beneath}")
    finally:
        unmount()
