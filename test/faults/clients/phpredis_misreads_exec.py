"""Homestead answers EXEC with a bare error (ABORTED, CROSSSLOT, TRYAGAIN:, UNKNOWN) after every command was QUEUED. A standalone Valkey that is serving
does not, and standalone phpredis does not expect it. It waits for its socket timeout (60 s by default; 3 s here) once for each queued command, and then reports
a broken connection. In a pipeline it returns an empty result, and no error at all. No fault is needed: here a guard fails.
Needs PHP and phpredis (seen with 5.3.7). --control has the guard hold."""
from lib.dev import *

control = "--control" in sys.argv
need_library("PHP with phpredis", "php", "--ri", "redis")
with cluster("--port", "0", "--memory", "128MiB") as c:
    c.conn("us-west")("SET", "balance:{us-west/u42}", 100)
    lines = subprocess.run(["php", "-d", "default_socket_timeout=3", os.path.abspath(__file__)[:-3] + ".php", c.nodes("us-west")[0]["addr"].split(":")[1],
                            "10" if control else "500"], capture_output=True, text=True, check=True).stdout.splitlines()
    print(*lines, sep="\n")
    wrong = sum(("[true," if control else "ABORTED") not in line for line in lines)
    print(f"{wrong} of {len(lines)} transactions did not tell the application what had happened")
    sys.exit(wrong > 0)
