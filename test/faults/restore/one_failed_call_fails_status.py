"""One in fifty of a bucket's calls fails: its reply breaks off, or with --refused it gets a 400. For a minute, status must not call a
backup failing that is under ten seconds old. Then all calls fail, and within 40 s it must."""
from lib.operator_kit import *
import random

s3, fault = S3(), 400 if "--refused" in sys.argv else "cut"
with real(regions=("west", "east"), shards=4, top=f'[backup]\nto = "{s3.url}"\nencrypt = false') as c:
    need(c.wait(lambda: re.match("status exits 0.*has every write", backup_status(c, "west-1")), 60), "the trial is void: no backup")
    s3.fault = lambda *_: fault if random.random() < 0.02 else None
    alarms = []
    for second in range(60):
        ask(c, "west-1", "SET", second, 1), time.sleep(1)
        if re.match(r"status exits 1.* \ds ago", verdict := backup_status(c, "west-1")):
            alarms.append(verdict)
    need(not alarms, f"{len(alarms)} false alarms, such as {alarms[:1]}")
    s3.fault = lambda *_: 503
    need(c.wait(lambda: re.match("status exits 1.*has failed", backup_status(c, "west-1")), 40), "status passes a backup that fails")
