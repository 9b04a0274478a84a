"""In a young cluster a new member catches up by the log, and is made a voter, while its store is frozen, so that it has no checkpoint.
The member that it replaces erases its data. Power fails before the directory has recorded the move. At its start the new member throws away
its log, which is the last that has some confirmed writes.  --control: its store is not frozen.  Needs root, /dev/fuse and a loop device."""
from lib.real import *
from lib.device import device

isolate("-m", "-n")
scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch, regions=("west", "east"), shards=1)
c.regions["west"].append("west-4")
said = lambda n, text: text in open(f"{scratch}/{n}.log").read()
keys = [f"balance:{{west/u{i}}}" for i in range(100)]
with contextlib.ExitStack() as stack:
    stack.callback(shutil.rmtree, scratch, ignore_errors=True)
    store = stack.enter_context(device(c.data("west-4") + "/store"))
    stack.callback(c.close)
    stack.callback(store.freeze, False)
    c.init()
    c.start(*c.names())
    c.found()
    need(c.healthy("west-1", 60), "the cluster did not start")
    conn = c.conn("west-1")
    conn.load(("SET", k, 5) for k in keys)
    time.sleep(2)
    store.freeze("--control" not in sys.argv)
    conn("HS.ADMIN", "DRAIN-NODES", "west-3")
    for _ in range(5000):
        if said("west-1", '"learner":"west-4"'):
            break
        time.sleep(0.002)
    c.power_off("west-2", sig=signal.SIGKILL)  # so it lacks what follows
    conn.load(("SET", k, 800) for k in keys)
    conn.load([("SET", "note:{west/u1}", "Zq7-xW3_jK9")])  # The log compresses the balances, but not this. It has them if it has this.
    for _ in range(5000):
        if said("west-3", "has left its cell"):
            break
        time.sleep(0.002)
    # The move may rightly wait for the frozen store. west-3 then keeps its data.
    need(said("west-3", "has left its cell") or "--control" not in sys.argv and said("west-1", '"learner":"west-4"'), "the move did not begin")
    c.procs["east-1"].send_signal(signal.SIGSTOP), c.procs["east-2"].send_signal(signal.SIGSTOP)  # east goes first
    time.sleep(0.5)
    c.procs["west-4"].send_signal(signal.SIGSTOP)
    store.power(False), store.freeze(False)
    c.power_off(*c.names(), sig=signal.SIGKILL)
    store.reboot()
    for n in "west-1", *c.regions["east"]:
        shutil.rmtree(c.data(n))
    logged = any(b"Zq7-xW3_jK9" in open(c.data("west-4") + "/log/" + f, "rb").read() for f in os.listdir(c.data("west-4") + "/log"))
    need(logged, "west-4 did not log the writes")
    c.start(*c.names())
    healthy = c.confirm_move("west-2", 30)  # as one region of two is lost, and the other has rebooted
    got = c.conn("west-2").pipeline([("GET", k) for k in keys])
    figure = f"{got.count('5')} of {len(keys)} balances that were confirmed at 800, and are in west-4's log, read as 5; status is {'healthy' if healthy else 'not healthy'}"
    need(got.count("800") == len(keys), figure)
    print(figure)
