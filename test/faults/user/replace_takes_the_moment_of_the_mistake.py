"""A balance is overwritten by mistake, which the backup takes in, and the user then orders. The operator restores the user with --replace,
and forgets --at. That cannot undo the mistake, so it must not delete the order. With --control the operator leaves --replace out."""
from lib.backups import *

with real(shards=1, regions=("west", "east")) as c:
    url = folder_bucket(f"{c.dir}/backup")
    for balance in 100, "mistake":
        ask(c, "west-1", "SET", "balance:{ann}", balance)
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "SET", "order:{ann}", "kettle")
    print(c.run("west-1", "restore", "--from", url, "--partition", "ann", *["--replace"] * (not control)))
    need(ask(c, "west-1", "GET", "order:{ann}") == "kettle", "the order is gone, and the mistake is still there")
