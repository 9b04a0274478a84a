"""The network drops one connection's packets for two seconds. Its client gives up on SET paid, closes it, and has SET shipped confirmed on another.
Then the client's kernel sends the first again, and it runs. --valkey shows the same on Valkey. --control drops nothing."""
from lib.valkey import *

isolate("-n")
key = "order:{us-west/u42}"
with either_server() as port:
    first, second = Conn(f"127.0.0.1:{port}"), Conn(f"127.0.0.1:{port}")
    first.load([("SET", key, "new")])
    rule = "" if "--control" in sys.argv else f"tcp sport {first.sock.getsockname()[1]} tcp dport {port} drop;"
    subprocess.run(["nft", "table inet held { chain in { type filter hook input priority 0; %s }; }" % rule], check=True)
    first.sock.settimeout(2)
    with contextlib.suppress(TimeoutError):
        first("SET", key, "paid")
    first.file.close()
    first.sock.close()
    need(second("SET", key, "shipped") == "OK", "the trial is void: the second write failed")
    subprocess.run(["nft", "delete table inet held"], check=True)
    time.sleep(6)
    print("the order is", last := second("GET", key))
    sys.exit(last != "shipped")
