"""A cluster has TLS and users, and is backed up by a command that says nothing of encryption. That must be refused, or else
someone with no key must be unable to read the backup. With --control the command has --key-file."""
from lib.backups import *

with real(shards=1, tls=True, regions=("west", "east")) as c:
    url, key = folder_bucket(f"{c.dir}/backup"), f"{c.dir}/key"
    with open(key, "w") as f:
        f.write(os.urandom(32).hex())
    ask(c, "west-1", "SET", "address", "Tulip-Street-7741")
    failed, output = c.run("west-1", "backup", "create", "--to", url, *["--key-file", key] * control)
    need(not failed or not control and "--no-encrypt" in output, f"the trial is void: {output}")
    need("Tulip" not in tool(c, "export", "--from", url).stdout, "a stranger can read the backup")
