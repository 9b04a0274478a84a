"""rueidis's cluster client, on its defaults, sends pipelines of a long EVAL_RO that declares no key and reads a counter, and then a SET of that counter.
Other connections send a burst of endless scripts every 3 s, which declare none either. The read may fail, but must never see the SET behind it.
Needs only Go. --control leaves the other connections out."""
from lib.real import *

control = "--control" in sys.argv
with real(shards=1, regions=("west", "east")) as c:
    subprocess.run(["go", "build", "-o", program := f"{c.dir}/app", os.path.abspath(__file__)[:-3] + ".go"], check=True)
    leader = c.node_at(c.conn("west-1").layout()[0][2][1])

    def hog():
        with contextlib.suppress(OSError):
            conn = c.conn(leader)
            while True:
                time.sleep(3 - time.monotonic() % 3)
                conn("EVAL_RO", f"while true do end -- {noise(9)}", 0)
    for _ in range(0 if control else 16):
        threading.Thread(target=hog, daemon=True).start()
    lines = subprocess.run([program, c.addr(leader)], stdout=subprocess.PIPE, text=True, check=True, timeout=300).stdout.splitlines()
late, refused = lines.count("late"), sum("overloaded" in line for line in lines)
print(f"of {len(lines)} reads, {late} saw the write behind them, and {refused} were refused:", sorted(set(lines)))
need(control or late or refused, "the trial is void: no read was refused")
sys.exit(late > 0)
