"""Nodes back up to a bucket that has versioning, and so keeps all that they delete. Status must say so, until versioning is suspended."""
from lib.backups import *


def set_versioning(state):
    body = f'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>{state}</Status></VersioningConfiguration>'
    request = urllib.request.Request("http://127.0.0.1:15000/backups?versioning", body.encode(), {"Content-Type": "application/xml"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10)


with s3() as (_, url):
    set_versioning("Enabled")
    with real(regions=("west", "east"), shards=1, top=f'[backup]\nto = "{url}"') as c:
        status = lambda: c.run("west-1", "status")
        need(c.wait(lambda: "The backup has every write" in status()[1], 60), "the trial is void: no backup")
        print((warned := status())[1])
        need("versioning is on for backup.to" in warned[1] and "Suspend versioning" in warned[1], "status does not warn")
        set_versioning("Suspended")
        need(c.wait(lambda: "versioning" not in status()[1], 90), "status still warns")
