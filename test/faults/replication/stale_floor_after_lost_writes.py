"""After two regions have lost their data and been rebuilt, a healthy cluster answers SCAN and HS.HOME, and reads locally.

Europe is behind in lane us-west, and one of its clients makes a strong read there. Both American regions then lose their disks, and are
started empty. With --control nobody makes that read."""
from lib.dev import *


def give_up_the_folders(c):
    """Follows status's advice: two emptied regions now wait until their folders are declared lost."""
    def work():
        for _ in range(60):
            time.sleep(0.3)
            status = subprocess.run([c.binary, "status", "--json", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True)
            for name, region in set(re.findall(r"`homestead declare-lost (us-[\w-]+)` in ([\w-]+)", status.stdout)):
                subprocess.run([c.binary, "declare-lost", "--addr", c.nodes(region)[0]["addr"], name], capture_output=True)
            if status.returncode == 0:
                return
    threading.Thread(target=work, daemon=True).start()


with cluster("--port", "0", "--shards", "1", "--memory", "128MiB") as c:
    c.await_ready()
    key, west, europe = "k{us-west/user}", c.conn("us-west"), c.conn("eu-west")
    west.load([("SET", key, 1), ("HS.MOVE", key, "us-west", "PIN")])
    time.sleep(1)
    for a in "us-west", "us-east":
        for b in "eu-west", "eu-north":
            c.fault("cap", a, b, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(1000).hex()) for i in range(6000)), 200)
    for i in range(20):
        west("INCR", "n{us-west/other}")
    if "--control" not in sys.argv:
        until_answered(lambda: europe.do(key, ("GET", key), options=("READ", "strong")), 5, "no strong read")
    c.fault("wipe", "us-west", "us-east")
    c.fault("heal")
    c.fault("start", "us-west", "us-east")
    give_up_the_folders(c)
    c.await_ready(60)
    time.sleep(12)
    print(subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True).stdout)
    told = europe("GET", key)  # an open connection hears of the order once
    need(not isinstance(told, Error) or str(told).startswith("BADTOKEN"), told)
    answers = [timed_ms(lambda: europe(*command)) for command in (("GET", key), ("HS.HOME", key), ("SCAN", 0, "COUNT", 1))]
    print(*(f"{ms:5.0f} ms  {reply}" for reply, ms in answers), sep="\n")
    refused = sum(isinstance(reply, Error) for reply, _ in answers)
    print(f"{refused} of 3 reads were refused, and a GET took {answers[0][1]:.0f} ms")
    sys.exit(refused > 0)
