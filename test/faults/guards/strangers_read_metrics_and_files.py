"""A cluster has TLS and users. Someone with no password reads its metrics and a data folder.
Each must give them nothing."""
from lib.real import *

SECRET = "Tulip-Street-7741"


def has_secret(folder):
    return subprocess.run(["grep", "-rqaF", SECRET, folder], env={**os.environ, "LC_ALL": "C"}).returncode == 0


with real(shards=1, tls=True, regions=("west", "east")) as c:
    value = SECRET + os.urandom(4000).decode(errors="surrogateescape")  # noise is not compressed, so grep can find the text
    until_answered(lambda: c.conn("west-1")("SET", "address", value), 20, "the trial is void: the write was refused")
    readable = {"the metrics": "homestead_cells_led" in c.http("west-1", "/metrics"), "a data folder": has_secret(c.data("west-1"))}
    need(not any(readable.values()), f"a stranger can read {[name for name in readable if readable[name]]}")
