"""As entry_outlives_its_handoff.py, but the write that outlives its handoff is a small change to a cart, which is logged as a patch.
The cart that it patches was lost with the two regions. With --control the user does not move."""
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
    cart, west, east = "cart:{us-west/mover}", c.conn("us-west"), c.conn("us-east")
    west.load([("HSET", cart, "kettle", 1)])
    time.sleep(1)
    for a in "us-west", "us-east":
        for b in "eu-west", "eu-north":
            c.fault("cap", a, b, "500KB")
    west.load((("SET", f"bulk{{us-west/b{i}}}", os.urandom(1000).hex()) for i in range(6000)), 200)
    for i in range(20):
        west("HSET", cart, f"item{i}", "x" * 40)
    if "--control" not in sys.argv:
        need(east("HS.MOVE", cart, "us-east") == "OK", "the user did not move")
    need(east("HSET", cart, "last", 1) == 1, "the write was not confirmed")
    time.sleep(1)
    c.fault("wipe", "us-west", "us-east")
    c.fault("heal")
    c.fault("start", "us-west", "us-east")
    give_up_the_folders(c)
    time.sleep(6)
    europe = c.conn("eu-west")
    for i in range(150):  # another user, until lane us-west is as long as it was
        europe("INCR", "n{us-west/other}")
    answers = []
    for _ in range(4):
        time.sleep(5)
        answers.append([c.conn(r)(*command) for r in ("us-west", "eu-west") for command in (("HGET", cart, "kettle"), ("SET", f"k{{{r}/bystander}}", 1))])
        print(answers[-1], flush=True)
    status = subprocess.run([c.binary, "status", "--addr", c.nodes("eu-west")[0]["addr"]], capture_output=True, text=True)
    print(status.stdout, "DEL:", europe("DEL", cart))
    damaged = sum("data is damaged" in open(n["log"]).read() for n in c.nodes())
    refused = sum(isinstance(a, Error) for row in answers for a in row)
    print(f"{damaged} of 12 nodes took their data for damaged, {sum(n['state'] != 'running' for n in c.nodes())} exited, and {refused} of 16 requests were refused")
    sys.exit(damaged + refused > 0)
