"""With two regions dark, the other two carry on. Here their link fails for 1.5 s meanwhile, and is then whole again.

With --pause, one of the two is frozen for that long instead. With --control, nothing more happens."""
from lib.dev import *

with cluster("--port", "0", "--shards", "3", "--memory", "128MiB") as c:
    def writable():
        fresh = os.urandom(4).hex()
        replies = [r for region in ("eu-west", "eu-north") for r in c.conn(region).pipeline([("SET", f"k{{{region}/{fresh}{i}}}", 1) for i in range(12)])]
        return replies.count("OK"), {r for r in replies if r != "OK"}

    c.await_ready()
    c.fault("kill", "us-west", "us-east")
    time.sleep(3)
    need(writable()[0] == 24, "the two live regions took no writes even before the blip")
    if "--pause" in sys.argv:
        c.fault("pause", "eu-north"); time.sleep(1.5); c.fault("resume", "eu-north")
    elif "--control" not in sys.argv:
        c.fault("cut", "eu-west", "eu-north"); time.sleep(1.5); c.fault("heal", "eu-west", "eu-north")
    began = time.monotonic()
    while (result := writable())[0] < 24 and time.monotonic() - began < 20:
        time.sleep(0.5)
    print(subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True).stdout.split("\n\n")[0])
    print(*result[1], sep="\n")
    print(f"{result[0]} of 24 users of the two live regions could write, {time.monotonic() - began:.0f} s after their link was whole")
    sys.exit(result[0] < 24)
