"""One connection to S3 goes silent during the upload of a copy's part, and stays open. Every other request is answered at once.
Within four minutes [backup] must have a moment to restore, or status must name a failure. With --control nothing stalls."""
from lib.operator_kit import *

s3, stalls = S3(), [] if control else ["stall"]
with real(regions=("west", "east"), shards=1) as c:
    c.conn("west-1").load((("SET", f"order:{{u{i}}}", os.urandom(8000).decode(errors="surrogateescape")) for i in range(2500)), 100)
    s3.fault = lambda method, path, _: stalls.pop() if stalls and method == "PUT" and "/parts/" in path else None
    c.stop(*c.names())
    c.top = f'[backup]\nto = "{s3.url}"\nencrypt = false'
    c.init()
    c.start(*c.names())
    need(c.healthy("west-1"), "the trial is void: the cluster did not start")
    ended = c.wait(lambda: time.sleep(3) or "It can be restored" in tool(c, "backup", "list", "--from", s3.url).stdout or "has failed" in backup_status(c, "west-1"), 240)
    print(backup_status(c, "west-1"), tool(c, "backup", "list", "--from", s3.url).stdout, sep="\n")
    need(ended, "the copy hangs, and nobody takes it over")
