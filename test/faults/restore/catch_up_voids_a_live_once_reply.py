"""Ann is erased, and comes back. A whole restore copies the cluster. In the original she is erased again, comes back, and orders with a ONCE id.
The operator deletes her key in the copy, and catches it up with `restore --other-cluster`. That must be refused, or else a repeat of her id
must get its first reply there, as it does in the original.
--control leaves the first erasure out."""
from lib.backups import *

with real(regions=("west", "east"), shards=1) as old, real(regions=("west", "east"), shards=1, port=14500) as new:
    url = folder_bucket(f"{old.dir}/backups")
    back_up = lambda: need(old.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    restore = lambda *more: need((d := tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), *more)).returncode == 0, "the trial is void: " + said(d))
    order = ("HS.DO", "{ann}", "ONCE", "order-7", "RUN", 3, "RPUSH", "orders:{ann}", "tulips")
    ask(old, "west-1", "SET", "name:{ann}", "Ann")
    control or ask(old, "west-1", "HS.ERASE", "{ann}")
    ask(old, "west-1", "SET", "name:{ann}", "Ann")
    back_up(), restore()
    ask(old, "west-1", "HS.ERASE", "{ann}")
    time.sleep(2)
    first = ask(old, "west-1", *order)
    back_up(), ask(new, "west-1", "DEL", "name:{ann}")
    print(said(done := tool(new, "restore", "--from", url, "--addr", new.addr("west-1"), "--other-cluster", "--break-sends", "--match", "*")))
    if done.returncode and not control:
        need("have an erasure" in done.stderr and not ask(new, "west-1", "EXISTS", "orders:{ann}"), "it failed, but did not leave her alone")
        sys.exit()
    there, here = old.conn("west-1")(*order), new.conn("west-1")(*order)
    print("first:", first[1:], "repeated in the original:", there[1:], "in the copy:", here if isinstance(here, Error) else here[1:])
    need(there[1:] == first[1:] and ask(new, "west-1", "LRANGE", "orders:{ann}", 0, -1) == ["tulips"], "the trial is void")
    need(not isinstance(here, Error) and here[1:] == first[1:], "a write from after her last erasure has lost its reply")
