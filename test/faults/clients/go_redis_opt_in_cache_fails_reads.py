"""With no fault, go-redis with its opt-in cache gets an error for every read that it marks WithCache. It does look at the refusal of CLIENT CACHING,
and caches nothing, so these reads used to be answered rightly. --control marks no read."""
from lib.dev import *

with cluster("--port", "0", "--memory", "128MiB", "--shards", "4") as c:
    time.sleep(3)
    sys.exit(subprocess.run(["go", "run", os.path.abspath(__file__)[:-3] + ".go", c.nodes("us-west")[0]["addr"], "plain" if "--control" in sys.argv else "cached"]).returncode)
