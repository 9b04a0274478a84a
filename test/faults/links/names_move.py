"""The nodes' names move to another IP address, three times. First the old address dies, and all must write again within 30 s.
Then it lives on, as a restored cluster's original would, and the gateway restarts. While the name servers are slow or silent,
it must never go there, and it must serve once they answer. Needs root."""
from lib.resolver import *


def serves(c):
    with contextlib.suppress(OSError):
        return set(c.writable("door").values()) == {12}


def reached(c):
    """The IP addresses that the gateway is connected to, clients aside."""
    lines = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True).stdout.splitlines()
    return {line.split()[3].partition(":")[0] for line in lines if f"pid={c.procs['door'].pid}," in line} - {"127.0.0.1"}


def move(ip):
    subprocess.run(["ip", "address", "add", ip, "dev", "lo"], check=True)
    answer["ip"] = ip


use_names()
move("10.9.0.1")
with real(shards=3, tls=True) as c:
    c.gateways = {"east": ["door"]}
    c.init()
    c.start("door")
    need(c.wait(lambda: serves(c), 20), "the trial is void: no writes from the start")

    move("10.9.0.2")
    subprocess.run(["ip", "address", "del", "10.9.0.1/32", "dev", "lo"], check=True)
    need(followed := c.wait(lambda: serves(c), 30), "30 s after the names moved, the gateway did not serve")

    def restart_after_a_move(ip):
        c.stop("door")
        c.start("door")  # which looks up every name
        time.sleep(3)
        c.stop("door")
        move(ip)

    restart_after_a_move("10.9.0.3")
    answer["delay"] = 0.5
    c.start("door")
    need(c.wait(lambda: serves(c), 20), "with slow name servers, the gateway did not serve")
    need(reached(c) == {"10.9.0.3"}, f"with slow name servers, the gateway went to {reached(c)}")

    answer["delay"] = 0
    restart_after_a_move("10.9.0.4")
    silent.update(SERVERS)
    c.start("door")
    need(not c.wait(lambda: reached(c), 20), "with silent name servers, the gateway went to the original")
    need("name servers" in open(f"{c.dir}/door.log").read(), "its log does not say why it waits")
    silent.clear()
    need(left := c.wait(lambda: reached(c) == {"10.9.0.4"} and serves(c), 90), f"the name servers are back, and the gateway is at {reached(c)}")
    print(f"all could write {followed} s after the move, and the gateway served {left} s after the name servers came back")
