"""A whole restore that its operator gives up."""
from lib.backups import *
from lib.valkey import relay


@contextlib.contextmanager
def given_up_while_verifying():
    """Gives a cluster and the process of its restore, from a bucket that is 150 ms away. That was reading the backup through, or with --control
    writing, when HS.FENCE OFF came. A client has since deleted coupon:{ann}."""
    with s3() as (_, url):
        with real(shards=1, regions=("west", "east")) as c:
            c.conn("west-1").load(("SET", "coupon:{%s}" % u, 100) for u in ["ann", *range(30000)])
            need((made := c.run("west-1", "backup", "create", "--no-encrypt", "--to", url))[0] == 0, f"the trial is void: {made}")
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
            yield c, run
