"""moving-data.md: run the import "as a user with the `write` right". One who has `keys = ["cart:*"]` imports carts.
That must work, as on v0.7.0 (--old). --control: the user has no patterns."""
from lib.valkey import *

commit = "0afbe02d" if "--old" in sys.argv else None
with tempfile.TemporaryDirectory() as scratch:
    hashed = subprocess.run([build(scratch, commit), "hash-password"], input=PASSWORD, capture_output=True, text=True).stdout.strip()
user = f'[[user]]\nname = "carts"\nright = "write"\npassword_hash = "{hashed}"\n' + ("" if "--control" in sys.argv else 'keys = ["cart:*"]\n')
with real(commit, regions=("west", "east"), shards=2, tls=True, top=user) as c, valkey() as source:
    Conn(f"127.0.0.1:{source.port}").load(("SET", "cart:{u%d}" % i, "kettle") for i in range(100))
    done = subprocess.run([c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1"),
                           "--ca-file", "homestead-config/ca.pem", "--user", "carts"], cwd=c.dir, env={**os.environ, "HOMESTEAD_PASSWORD": PASSWORD}, timeout=60)
    need(done.returncode == 0, "the import was refused")
