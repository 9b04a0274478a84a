"""After an order has put the cluster back on disk snapshots, its backup never goes on.

A cluster with a scheduled backup has disk snapshots taken, later a power cut or two, and more writes. All disks are then lost, the nodes
start on the snapshots, and the operator follows status. The cluster serves again, but no later write reaches the backup.
--control leaves out the power cuts."""
from lib.folders import *

def prepare(c):
    c.top = f'[backup]\nto = "{folder_bucket(f"{c.dir}/backup")}"\nencrypt = false\n'

with site(prepare, regions=("west", "east"), shards=1) as c:
    door, nodes, url = c.names()[0], c.names(), folder_bucket(f"{c.dir}/backup")
    ask = lambda *words: until_answered(lambda: c.conn(door)(*words), 40, f"{words[0]} was refused")
    leaps = lambda: json.loads(c.conn(door)("HS.ADMIN", "STATUS"))["cells"][0]["lanes"][0]["epoch"] % (1 << 36) // 32768
    ask("SET", "order:{west/ann}", "first")
    snapshots = {}
    for n in nodes:
        c.procs[n].send_signal(signal.SIGSTOP), time.sleep(.05)
        snapshots[n] = c.new_disk(n, copy_of=c.disk[n])
        c.procs[n].send_signal(signal.SIGCONT)
        need(c.healthy(door, 60), "not healthy")
    goal = 0 if "--control" in sys.argv else leaps() + 3  # the order's recovery makes one or two
    while leaps() < goal:
        say("power cut")
        c.kill(*nodes), c.reboot(*nodes), c.start(*nodes)
        need(c.healthy(door, 90), "not healthy after a power cut")
    for i in range(100):
        ask("SET", "order:{west/ann}", "given-up"), ask("SET", "order:{east/bob}", "given-up")
    time.sleep(6), say("leaps", leaps())

    c.kill(*nodes), c.reboot(*nodes), c.disk.update(snapshots), c.start(*nodes)
    def served():
        text = c.status(door)[1]
        for words in c.advised(text) if "last served from" in text else ():
            say(*words[:2], "->", c.order(words)[:100])
        return c.conn(door)("SET", "order:{west/ann}", "after-the-order") == "OK"
    time.sleep(2), need(c.wait(served, 90), "not served after the orders")
    time.sleep(2), say("leaps", leaps())

    def backed_up():
        backed_up.said = c.order(["export", "--from", url])[-500:]
        return "after-the-order" in backed_up.said or time.sleep(2)
    took = c.wait(backed_up, 60)
    say("after", took or "over 60", "s the backup has", backed_up.said), print(c.status(door)[1])
    if not took:
        try:
            say(subprocess.run([c.binary, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.addr(door)], capture_output=True, text=True, timeout=15))
        except subprocess.TimeoutExpired as error:
            say("`backup create` hangs too:", error.stdout, error.stderr)
    need(took, "FAIL: the backup does not go on")
