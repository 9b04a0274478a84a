"""The history bucket's path is a link to a share. The operator mounts the same share at a new path, points the link there, and unmounts the old path.
The bucket is reachable and whole at every moment. --control leaves the old path mounted."""
from lib.bucket_outage import *

isolate("-m")
with tempfile.TemporaryDirectory() as folder:
    run = lambda *words: subprocess.run(words, check=True)
    for name in "volume", "old", "new":
        os.mkdir(f"{folder}/{name}")
    run("mount", "-t", "tmpfs", "share", f"{folder}/volume")
    run("mount", "--bind", f"{folder}/volume", f"{folder}/old")
    os.symlink(f"{folder}/old", link := f"{folder}/link")
    try:
        with history_in(folder_bucket(f"{link}/history")) as c:
            run("mount", "--bind", f"{folder}/volume", f"{folder}/new")
            os.symlink(f"{folder}/new", link + "2"), os.rename(link + "2", link)
            control or run("umount", "--lazy", f"{folder}/old")
            read_for_a_while(c)
            time.sleep(15)
            failing = {n: found[-1][:400] for n in c.names() if (found := re.findall(".*has no file homestead-bucket.*", open(f"{c.dir}/{n}.log").read()))}
            claims = sorted(round(time.time() - os.stat(p).st_mtime) for p in glob.glob(f"{link}/history/**/*.claim-*", recursive=True))
            print("refusing:", *failing, "; seconds since each claim was renewed, normally under 5:", claims)
            need(not failing, "nodes refuse a bucket that is whole")
    finally:
        subprocess.run(["umount", "--lazy", f"{folder}/new", f"{folder}/old", f"{folder}/volume"], stderr=subprocess.DEVNULL)
