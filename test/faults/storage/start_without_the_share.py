"""Nodes keep history on a share, and restart while it is not mounted. No follower may call itself damaged, and nothing may go to the disk beneath.
--stacked unmounts the share from on top of another mount instead, while the nodes run."""
from lib.bucket_outage import *

isolate("-m")
with tempfile.TemporaryDirectory() as folder:
    run = lambda *words: subprocess.run(words, check=True)
    os.mkdir(volume := f"{folder}/volume"), os.mkdir(share := f"{folder}/share")
    run("mount", "-t", "tmpfs", "share", volume)
    if stacked := "--stacked" in sys.argv:
        run("mount", "--bind", share, share)
    run("mount", "--bind", volume, share)
    try:
        with history_in(folder_bucket(f"{share}/history")) as c:
            run("umount", "--lazy", share)
            for n in [] if stacked else c.names():
                c.stop(n), c.start(n), c.ready(n, 20)
            read_for_a_while(c)
            print("the disk beneath has", beneath := [f for _, _, files in os.walk(share) for f in files])
            run("mount", "--bind", volume, share)
            c.healthy("west-1", 60)
            print("wrong or missing:", wrong := sum(len(until_answered(lambda: c.conn("east-1")("GET", f"order:{{west/u{i % 50}}}:{i}"), 20, "no read") or "") != 4000 for i in range(0, 9000, 30)))
            need(not wrong, "reads were wrong")
            expect_no_damage(c)
            need(not beneath, "objects went to the disk beneath the mount point")
    finally:
        subprocess.run(["umount", "--lazy", share, share, volume], stderr=subprocess.DEVNULL)
