"""The example shop shows a browser an older cart than it has just been confirmed. There is no fault.
The browser has had two requests under way at once, and so holds two session cookies, one of which covers its latest write.
It writes in us-east, and then views the cart in us-west. --control sends only the write's cookie."""
import http.client
from lib.dev import *


def ask(port, method, path, cookies):
    h = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    h.request(method, "/users/ann" + path, headers={"Cookie": "; ".join(cookies)})
    answer = h.getresponse()
    body = answer.read()
    need(answer.status == 200, f"the trial is void: {body}")
    new = [line.split(";")[0] for line in answer.headers.get_all("Set-Cookie") or [] if "Max-Age=0" not in line]
    return json.loads(body), new or cookies


with cluster("--shards", "2", "--memory", "128MiB") as c:
    subprocess.run(["go", "build", "-o", shop := f"{c.dir}/larkspur", "./examples/larkspur"], check=True)
    WEST, EAST = 8080, 8081
    shops = [subprocess.Popen([shop, "-cluster", c.file, "-region", r, "-listen", f"127.0.0.1:{p}"], stderr=subprocess.DEVNULL) for r, p in (("us-west", WEST), ("us-east", EAST))]
    try:
        time.sleep(4)
        _, jar = ask(WEST, "PUT", "/cart/seeds?quantity=1", [])  # her home is us-west
        stale = 0
        for n in range(2, 22):
            before = jar
            _, other = ask(WEST, "PUT", f"/top-ups/{n}?cents=1", before)  # whose answer comes after the next request has left
            _, own = ask(EAST, "PUT", f"/cart/seeds?quantity={n}", before)
            view, jar = ask(WEST, "GET", "", own if "--control" in sys.argv else other + own)
            if view["cart"] != {"seeds": n}:
                stale += 1
                print(f"confirmed {n} seeds, and was then shown {view['cart']}")
            time.sleep(0.3)
            _, jar = ask(WEST, "GET", "", jar)
        print(f"{stale} of 20 views missed the browser's own write; home: {c.conn('us-west').home('{ann}')}")
    finally:
        for p in shops:
            p.kill()
    sys.exit(stale > 0)
