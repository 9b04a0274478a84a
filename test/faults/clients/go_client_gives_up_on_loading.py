"""The Go client takes LOADING, and `max number of clients`, for a final answer. So while one node of twelve opens its data, Writes fail at
once; and a Write whose first attempt ran returns "LOADING ..." (which the manual says means that nothing ran), with no UnknownError and no id.
us-west-3 restarts on a slow disk, so that reading its log takes over 5 s. Meanwhile us-west-2 dies.
Needs Go, and for the slow disk root, /dev/fuse and loop devices. --full needs only Go: us-west-3 is at its limit of connections instead.
--control leaves us-west-3 down."""
from lib.real import *
from lib.device import device
import resource

control, full = "--control" in sys.argv, "--full" in sys.argv
if not control and not full:
    isolate("-m")
with cluster("--port", "0", "--memory", "256MiB") as c, contextlib.ExitStack() as undo:
    program = os.path.join(os.path.dirname(c.binary), "app")
    subprocess.run(["go", "build", "-o", program, os.path.abspath(__file__)[:-3] + ".go"], check=True)
    third = lambda: c.nodes("us-west")[2]

    def answer():
        with contextlib.suppress(OSError):
            return Conn(third()["addr"])("PING")

    if control:
        c.fault("kill", "us-west-3")
    elif full:
        resource.prlimit(third()["pid"], resource.RLIMIT_NOFILE, (1024, 1024))
        time.sleep(1)
        crowd = []
        while not isinstance((conn := Conn(third()["addr"]))("PING"), Error):
            crowd.append(conn)
    else:
        c.fault("kill", "us-west-3")
        shutil.rmtree(third()["dir"])
        disk = undo.enter_context(device(third()["dir"]))
        undo.callback(lambda: (disk.slow(0), c.stop()))
        os.rmdir(third()["dir"] + "/lost+found")
        c.fault("start", "us-west-3")
        c.await_ready()
        c.conn("us-west").load(("SET", f"order:{{us-west/v{n % 500}}}:{n}", noise(300)) for n in range(100_000))
        c.fault("kill", "us-west-3")
        disk.reboot()  # which empties the page cache
        disk.slow(0.1)
        c.fault("start", "us-west-3")
        deadline = time.monotonic() + 120
        while not answer():
            need(time.monotonic() < deadline, "the trial is void: us-west-3 never answered")
            time.sleep(0.1)
        need(" 503 " in c.get(third(), "/metrics")[:15], "the trial is void: us-west-3 opened too quickly")
    app = subprocess.Popen([program, c.file, "5"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(2)
    c.fault("kill", "us-west-2")
    result = json.loads(app.communicate(timeout=120)[0])
    print(result["counts"])
    print(f"{result['failed']} Writes gave up with an error that is neither ErrUnavailable nor an UnknownError; {result['written']} of them were written")
    sys.exit(result["failed"] > 0)
