"""Nodes keep history in a folder that is a link to a share's mount point on a data volume, as in /srv/history -> /data/share.
The share is unmounted for some seconds while they run. No follower may call itself damaged, and nothing may go to the disk beneath.
--control names the share without the link.
--stacked has no link, but a bind mount beneath the share, as in a container that is given the mount point."""
from lib.bucket_outage import *

isolate("-m")
with tempfile.TemporaryDirectory() as folder:
    run = lambda *words: subprocess.run(words, check=True)
    os.mkdir(volume := f"{folder}/volume"), os.mkdir(data := f"{folder}/data")
    run("mount", "-t", "tmpfs", "share", volume)
    run("mount", "-t", "tmpfs", "data", data)
    os.mkdir(share := f"{data}/share")
    os.symlink(share, link := f"{folder}/link")
    if stacked := "--stacked" in sys.argv:
        run("mount", "--bind", share, share)
    run("mount", "--bind", volume, share)
    try:
        with history_in(folder_bucket(f"{share if control or stacked else link}/history")) as c:
            run("umount", "--lazy", share)
            read_for_a_while(c)
            print("the disk beneath has", beneath := os.listdir(share))
            run("mount", "--bind", volume, share)
            expect_no_damage(c)
            need(not beneath, "objects went to the disk beneath the mount point")
    finally:
        run("umount", "--lazy", data, volume)
