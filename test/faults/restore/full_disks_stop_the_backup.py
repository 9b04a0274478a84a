"""The nodes' disks reach their reserve, and the daily copy falls due. Deletes are still confirmed, and the bucket is well.
So the backup must go on adding changes, and an export must work before the operator deletes. With --control the disks have room."""
from lib.operator_kit import *


class Small(Real):
    def init(self):
        os.mkdir(f"{self.dir}/data")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "data", f"{self.dir}/data"], check=True)
        super().init()


s3 = S3()
with started(Small, regions=("west", "east"), shards=1, top=f'[backup]\nto = "{s3.url}"\nencrypt = false\nevery = "20s"') as c:
    backed_up = lambda: tool(c, "export", "--from", s3.url).stdout
    ask(c, "west-1", "SET", "address:{ann}", "12 Secret Lane")
    ask(c, "west-1", "SET", "address:{bob}", "1 High Street")
    need(c.wait(lambda: "High Street" in backed_up(), 40), "the trial is void: no backup")
    if not control:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(f"{c.dir}/data").free - (200 << 20)), f"{c.dir}/data/other"], check=True)
        time.sleep(5)
        subprocess.run(["fallocate", "-l", str(max(1, shutil.disk_usage(f"{c.dir}/data").free - (200 << 20))), f"{c.dir}/data/more"], check=True)
        need(c.wait(lambda: c.conn("west-1")("SET", "k", 1).startswith("DISKFULL"), 10), "the trial is void: not full")
    time.sleep(25)
    print("HS.ERASE:", ask(c, "west-1", "HS.ERASE", "{ann}"))
    followed = c.wait(lambda: "High Street" in (text := backed_up()) and "Secret" not in text, 45)
    print(backup_status(c, "west-1"))
    print("export:", said(export := tool(c, "export", "--addr", c.addr("west-1"))))
    need(followed, "the backup no longer adds confirmed changes")
    need(export.returncode == 0, "nothing can be exported")
