"""Three regions, one of them 450 ms away, with TLS (--plain: without). The two in Europe serve from copies of their folders on other machines, and then
return to their first machines and folders. Us-west runs all the while, on sound links, and knows that they have recovered since.
No read may be old, and no write may be confirmed on top of old data.  --control: us-west is 10 ms away."""
from lib.wires import *
import ssl

TLS = "--plain" not in sys.argv
RTT["us-west", "eu-west"] = RTT["us-west", "eu-north"] = 450
if "--control" in sys.argv:
    RTT["us-west", "eu-west"] = RTT["us-west", "eu-north"] = 10


def init(c):
    c.tls = TLS
    text = f'dir = "{c.dir}/data"\nshards = {c.shards}\nmemory = "256MiB"\ntls = {str(TLS).lower()}\n'
    for i, r in enumerate(order := list(c.regions)):
        nodes = ", ".join(f'{{ name = "{n}", host = "{c.host(r)}", port = {c.port(n)} }}' for n in c.regions[r])
        text += f'[[region]]\nname = "{r}"\nrtt_ms = {{ {", ".join(f"{o} = {rtt(r, o)}" for o in order[i + 1:])} }}\nnodes = [{nodes}]\n'
    if TLS:
        hashed = subprocess.run([c.binary, "hash-password"], input=PASSWORD, capture_output=True, text=True).stdout.strip()
        text += f'[[user]]\nname = "operator"\nright = "admin"\npassword_hash = "{hashed}"\n'
    open(f"{c.dir}/cluster.toml", "w").write(text)
    subprocess.run([c.binary, "init", "cluster.toml"], cwd=c.dir, capture_output=True, check=True)


def conn(name):
    with c.beside(name):
        k = Conn(c.addr(name))
    if TLS:
        k.sock = ssl.create_default_context(cafile=f"{c.dir}/homestead-config/ca.pem").wrap_socket(k.sock, server_hostname=c.host(region_of(name)))
        k.file = k.sock.makefile("rb")
        k("AUTH", "operator", PASSWORD)
    return k


def start_on(machines):
    os.environ["XDG_CACHE_HOME"] = f"{cache}/{machines}"
    c.start(*moved)


def user(door, key, command):
    while not done.is_set():
        try:
            k = conn(door)
            while not done.is_set():
                if not isinstance(reply := k(command, key), Error):
                    seen.append((command, key, int(reply), round(time.monotonic() - began, 2)))
                time.sleep(0.03)
        except OSError:
            time.sleep(0.03)


Wired.init = init
cache = tempfile.mkdtemp()
os.environ["XDG_CACHE_HOME"] = f"{cache}/first"
with wired(regions=("us-west", "eu-west", "eu-north"), shards=2) as c:
    moved = c.regions["eu-west"] + c.regions["eu-north"]
    keys = {f"balance:{{{r}/u{i}}}": f"{r}-{i % 3 + 1}" for r in ("eu-west", "eu-north") for i in range(4)}
    fill = lambda value: [conn(door).load([("SET", k, value)]) for k, door in keys.items()]
    c.stop(*moved)  # a node's first start may remove the marks of a neighbour that has yet to make its folder
    start_on("first")
    time.sleep(3)
    need(c.healthy("eu-west-1", 60), "void: the regions did not restart")
    fill(100)
    time.sleep(1)
    c.stop(*moved)
    memory = {path: open(path, "rb").read() for n in moved for path in c.marks[n]}
    for n in moved:
        os.rename(c.data(n), c.data(n) + ".first")
        shutil.copytree(c.data(n) + ".first", c.data(n))
    for path in memory:
        os.remove(path)
    start_on("other")
    time.sleep(3)
    need(c.confirm_move("eu-west-1", 60), "void: the regions did not recover on their copies")
    fill(800)
    time.sleep(2)
    packets = lambda loss: [c.link("us-west", r, loss=loss, udp_loss=loss) for r in ("eu-west", "eu-north")]
    packets(1)  # the other machines lose power, and so answer nothing
    c.stop(*moved, sig=signal.SIGKILL)
    for n in moved:
        shutil.rmtree(c.data(n)), os.rename(c.data(n) + ".first", c.data(n))
    for path, marks in memory.items():
        open(path, "wb").write(marks)
    time.sleep(8)
    packets(0)
    seen, done, began = [], threading.Event(), time.monotonic()
    start_on("first")
    for i, (k, door) in enumerate(keys.items()):
        for command in "GET", "INCR":
            threading.Thread(target=user, args=(door, k, command), daemon=True).start()
    time.sleep(8)
    done.set()
    old = [s for s in seen if s[2] < 800]
    status = c.run("us-west-1", "status")[1]
    conflicts = c.logged("final entries conflict")
    shutil.rmtree(cache, ignore_errors=True)
    need(not old, f"{sum(s[0] == 'GET' for s in old)} reads were old, and {sum(s[0] == 'INCR' for s in old)} writes were confirmed on top of old balances, "
                  f"such as {old[:1]}, up to {old[-1:]}; {conflicts} conflicts were logged\n{status[:1500]}")
    print("nothing old was served\n" + status[:700])
