"""moving-data.md: the import stops if "the source has restarted or failed over, and differs from the copies".

While an import follows, the application ends a session with EXPIRE, and the copy expires too. The source then crashes, and starts on a snapshot from before that.
The import must not bring the session back. With --control the application uses DEL."""
from lib.valkey import *

isolate("-n")
with real(shards=1, regions=("west", "east")) as c, valkey() as source:
    Conn("127.0.0.1:7000").load([*(("SET", f"session:{i}", "valid") for i in range(50)), ("SAVE",)])
    read = lambda: until_answered(lambda: [c.conn("west-1")("GET", "session:1")], 20, "the trial is void: no answer")[0]
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        need(any(line.startswith("Following:") for line in run.stdout), "the trial is void: the import never followed")
        source.ask("DEL", "session:1") if "--control" in sys.argv else source.ask("EXPIRE", "session:1", 2)
        time.sleep(5)
        need(read() is None, "the trial is void: the copy is still there")
        source.process.kill(), source.process.wait(), source.start()
        time.sleep(8)
        run.send_signal(signal.SIGUSR1)
        print(*run.stdout.read().splitlines()[-3:], f"exit {run.wait()}; the session is {read()}", sep="\n")
    finally:
        run.kill()
    sys.exit(read() is not None)
