"""The tutorial: "Every request is safe to repeat after a 503." But each try of PUT /cart has a new ONCE id and no guard, so the first can land later.
Two regions freeze, and "9 tulips" gets a 503. One thaws. The shopper repeats it (200), changes her mind to 1 (200), and sees 1 in her cart.
The other region thaws. She checks out, and pays for 9.
Needs only Go. --control kills and restarts the regions instead."""
from lib.dev import *
import concurrent.futures, http.client

stop, go_on = ("kill", "start") if "--control" in sys.argv else ("pause", "resume")
with cluster("--port", "0", "--memory", "128MiB") as c, concurrent.futures.ThreadPoolExecutor(60) as pool:
    program = f"{c.dir}/shop"
    subprocess.run(["go", "build", "-o", program, "./examples/larkspur"], check=True)
    with socket.create_server(("127.0.0.1", 0)) as s:
        port = s.getsockname()[1]
    shop = subprocess.Popen([program, "-cluster", c.file, "-region", "us-west", "-listen", f"127.0.0.1:{port}"], stderr=subprocess.DEVNULL)
    users, cookies = [f"u{i}" for i in range(60)], {}

    def ask(user, method, path):
        h = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
        h.request(method, f"/users/{user}{path}", headers={"Cookie": cookies.get(user, "")})
        r = h.getresponse()
        cookies[user] = r.getheader("Set-Cookie", cookies.get(user, "")).split(";")[0]  # the new one comes first, and an unchanged one not at all
        return json.load(r) if r.status == 200 else r.status

    def everyone(method, path, wanted=None):
        answers = list(pool.map(lambda user: ask(user, method, path), users))
        need(wanted is None or answers == [wanted] * len(users), f"the trial is void: {path} gave {answers}")
        print(f"{method} {path} -> {wanted or '...'}", flush=True)
        return answers

    try:
        time.sleep(2)
        everyone("PUT", "/top-ups/p1?cents=5000", {"balance_cents": 5000})
        everyone("PUT", "/cart/tulips?quantity=2", {"tulips": 2})
        c.fault(stop, "us-west", "us-east")
        everyone("PUT", "/cart/tulips?quantity=9", 503)
        c.fault(go_on, "us-east")
        everyone("PUT", "/cart/tulips?quantity=9", {"tulips": 9})
        everyone("PUT", "/cart/tulips?quantity=1", {"tulips": 1})
        everyone("GET", "", {"balance_cents": 5000, "cart": {"tulips": 1}})
        c.fault(go_on, "us-west")
        time.sleep(4)
        totals = [order["total_cents"] for order in everyone("PUT", "/orders/o1")]
    finally:
        shop.kill()
    print(f"{sum(t != 500 for t in totals)} of {len(users)} shoppers were charged for a cart that they had replaced; the most expensive order was {max(totals)} cents, not 500")
    sys.exit(max(totals) != 500)
