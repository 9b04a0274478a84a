"""client/region.go: local reads "never queue behind requests that are waiting for another region". failures.md: with two regions dark, the rest carry on.
Both European regions die. The Go client in us-west is asked 200 times a second for their users' carts, and also for a us-west user's.
Needs only Go. --control asks for no European carts to speak of (one a second)."""
from lib.dev import *

with cluster("--port", "0", "--memory", "128MiB") as c:
    program = os.path.join(os.path.dirname(c.binary), "app")
    subprocess.run(["go", "build", "-o", program, os.path.abspath(__file__)[:-3] + ".go"], check=True)
    need(c.conn("us-west")("SET", "cart:{us-west/ada}", 1) == "OK", "the trial is void")
    c.fault("kill", "eu-west", "eu-north")
    time.sleep(3)
    app = subprocess.Popen([program, c.file, "1" if "--control" in sys.argv else "200", "25"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    conn, plain = c.conn("us-west"), []
    while app.poll() is None:
        plain.append(timed_ms(lambda: need(conn("GET", "cart:{us-west/ada}") == "1", "the trial is void: the cluster refused a local read"))[1])
        time.sleep(0.05)
    r = json.loads(app.stdout.read())
    print(f"a plain connection's reads of the us-west user took at most {max(plain):.0f} ms")
    print(f"the Go client's took {r['median']:.0f} ms at the median and {r['p99']:.0f} ms at p99; {r['failed']} of {r['reads']} failed")
    sys.exit(r["p99"] > 500)
