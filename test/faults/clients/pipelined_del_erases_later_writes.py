"""In a pipeline of go-redis's cluster client, `DEL a b` runs after the `HSET b` behind it, and erases it. No fault, no error.
--control: a DEL for each key. --standalone: the same pipeline on the standalone client. A refusal counts as right."""
from lib.dev import *

mode = sys.argv[1].lstrip("-") if sys.argv[1:] else "cluster"
with tempfile.TemporaryDirectory() as scratch, cluster("--memory", "128MiB") as c:
    subprocess.run(["go", "build", "-pgo=off", "-o", scratch + "/app", os.path.abspath(__file__)[:-2] + "go"], check=True)
    leaders = lambda: {entry[2][1] for entry in c.conn("us-west").layout()}
    until_answered(lambda: len(leaders()) > 1 or Error(), 30, "one node leads every shard")
    sys.exit(subprocess.run([scratch + "/app", c.nodes("us-west")[0]["addr"], mode]).returncode)
