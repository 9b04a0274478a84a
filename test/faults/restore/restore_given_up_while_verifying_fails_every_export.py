"""backups.md: "To give a restore up and serve what it has written, send `HS.FENCE OFF`."

A whole restore is given up while it reads the backup through. The cluster is then used. Its exports must work.
With --control the order comes once the run writes."""
from lib.backups import *
from lib.valkey import relay

with s3() as (_, url):
    with real(shards=1, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", "coupon:{%s}" % u, 100) for u in ["ann", *range(30000)])
        need((made := c.run("west-1", "backup", "create", "--to", url))[0] == 0, f"the trial is void: {made}")
    url = url.replace(":15000", f":{relay(15000, lambda data: data, 0.075)}")
    with real(shards=1, regions=("west", "east")) as c:
        conn = c.conn("west-1")
        run = subprocess.Popen([c.binary, "restore", "--from", url, "--addr", c.addr("west-1")], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while "being restored" not in str(conn("GET", "coupon:{ann}")):
            need(time.sleep(0.01) or run.poll() is None, "the trial is void: no fence was seen")
        time.sleep(0.2)
        while control and ask(c, "west-1", "DBSIZE") < 2:
            time.sleep(0.02)
        need(control or conn("EXISTS", "homestead:restore") == 0, "the trial is void: the check was over too soon")
        print("HS.FENCE OFF:", ask(c, "west-1", "HS.FENCE", "OFF"), conn("HS.FENCE"), "DEL:", ask(c, "west-1", "DEL", "coupon:{ann}"))
        print("restore:", run.communicate()[0].strip().splitlines()[-1], f"(exit {run.returncode})")
        ask(c, "west-1", "SET", "order:{bob}", "paid")
        print("the note:", ask(c, "west-1", "HGETALL", "homestead:restore"), "; status exits", c.run("west-1", "status")[0])
        print("export:", said(export := tool(c, "export", "--addr", c.addr("west-1"), "--out", f"{c.dir}/all.jsonl")))
        sys.exit(export.returncode != 0)
