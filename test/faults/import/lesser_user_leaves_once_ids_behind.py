"""moving-data.md: ONCE ids take "the `admin` right in the source and in the cluster", and without it "the import stops before it writes".

A payment is made under a ONCE id, and a user with the write right imports the cluster, first on one side and then on the other. No import may succeed after which the
payment runs again. Before the source has an id, the write right in the cluster must do. With --control both users have the admin right."""
from lib.backups import *

with real(shards=1, regions=("west", "east"), port=15200, tls=True) as target, real(shards=1, regions=("west", "east"), tls=True) as source:
    def run(there, here, *flags):
        done = subprocess.run([target.binary, "import", "--from", f"rediss://{there}@{source.addr('west-1')}", "--from-ca-file", f"{source.dir}/homestead-config/ca.pem",
                               "--addr", target.addr("west-1"), "--ca-file", "homestead-config/ca.pem", "--user", here, *flags], cwd=target.dir, capture_output=True, text=True,
                              env={**os.environ, "HOMESTEAD_PASSWORD": PASSWORD, "HOMESTEAD_SOURCE_PASSWORD": PASSWORD}, timeout=150)
        print(f"from {there} to {here}: exit {done.returncode}", *done.stderr.splitlines()[-2:], sep="\n  ")
        return done.returncode == 0

    pay = lambda c: ask(c, "west-1", "HS.DO", "{42}", "ONCE", "order-17", "RUN", 3, "DECRBY", "balance:{42}", 30)
    ask(source, "west-1", "SET", "balance:{42}", 100)
    need(run("operator", "shop"), "a source without ids was refused")
    pay(source)
    for users in [] if control else [("shop", "operator"), ("operator", "shop")]:
        need(not run(*users, "--replace") and ask(target, "west-1", "GET", "balance:{42}") == "100", "it went on without the ids")
    need(run("operator", "operator", "--replace"), "the admins were refused")
    pay(target)
    sys.exit(ask(target, "west-1", "GET", "balance:{42}") != "70")
