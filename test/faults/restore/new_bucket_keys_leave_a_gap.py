"""The bucket's keys are revoked, so [backup] stalls. The operator gives the nodes new ones, which takes a rolling restart.
The stall is of minutes and far under kept_log, so its moments must be restorable. With --control the bucket just lets the nodes in again, with no restart."""
from lib.operator_kit import *

s3 = S3()
with real(regions=("west", "east"), shards=1, top=f'[backup]\nto = "{s3.url}"\nencrypt = false') as c:
    key = "cart:{ann}"
    has = lambda value: f'"{value}"' in tool(c, "export", "--from", s3.url, "--partition", "ann").stdout
    traffic = lambda megabytes: c.conn("west-1").load((("SET", f"seen:{{u{i % 500}}}", os.urandom(5000).hex(), "EX", 3600) for i in range(100 * megabytes)), 100)
    ask(c, "west-1", "SET", key, "kettle")
    need(c.wait(lambda: has("kettle"), 40), "the trial is void: no backup; " + backup_status(c, "west-1") + said(tool(c, "export", "--from", s3.url)))
    time.sleep(3)
    s3.fault = lambda method, path, key_id: 403 if key_id == "trial" else None
    os.environ["AWS_ACCESS_KEY_ID"] = "new"
    time.sleep(3)
    ask(c, "west-1", "SET", key, "teapot")
    time.sleep(2)
    moment = now()
    time.sleep(2)
    ask(c, "west-1", "SET", key, "mistake")
    traffic(150)
    time.sleep(40)
    for n in () if control else c.names():
        c.stop(n)
        c.start(n)
        need(c.ready(n), "the trial is void: not ready")
    if control:
        time.sleep(45)
        s3.fault = lambda *_: None
    need(c.wait(lambda: has("mistake"), 120), "the trial is void: the backup did not go on")
    print(tool(c, "backup", "list", "--from", s3.url).stdout)
    print(c.run("west-1", "restore", "--from", s3.url, "--partition", "ann", "--replace", "--at", moment))
    need(ask(c, "west-1", "GET", key) == "teapot", "the changes of the stall were dropped")
