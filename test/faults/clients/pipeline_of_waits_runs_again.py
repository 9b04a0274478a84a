"""A go-redis pipeline on the defaults has 300 credits, each followed by a command that runs alone: a BLPOP that finds its element at once, or DBSIZE.
If each of those restarts the time of the requests behind it, the pipeline outlasts its timeout and is sent again. It takes no fault.
--valkey shows that Valkey runs it once. Needs only Go."""
from lib.valkey import *

isolate("-n")
with tempfile.TemporaryDirectory() as scratch:
    subprocess.run(["go", "build", "-o", f"{scratch}/app", os.path.abspath(__file__)[:-3] + ".go"], check=True)
    with either_server() as port:
        addr = f"127.0.0.1:{port}"
        time.sleep(3)
        until_answered(lambda: Conn(addr)("SET", "probe:{us-west/u0}", 0), 20, "the region takes no writes")
        sys.exit(any([subprocess.run([f"{scratch}/app", addr, command]).returncode for command in ("BLPOP", "DBSIZE")]))
