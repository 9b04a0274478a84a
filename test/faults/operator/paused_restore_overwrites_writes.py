"""A whole restore's process is paused, and the operator runs the same command again. Once a run says that the restore is finished, clients write.
The first run then wakes, and must overwrite nothing. --others-stopped: the operator takes the first run for dead."""
from lib.real import *

keys = [f"balance:{{u{i}}}" for i in range(3000)]
with tempfile.TemporaryDirectory() as backup:
    with real(shards=2) as c:
        c.conn("west-1").load(("SET", k, "old") for k in keys)
        subprocess.run([c.binary, "backup", "create", "--no-encrypt", "--to", folder_bucket(backup), "--addr", c.addr("west-1")], check=True)
    with real(shards=2) as c:
        restore = [c.binary, "restore", "--from", f"file://{backup}", "--addr", c.addr("west-1")]
        first, conn = subprocess.Popen(restore), c.conn("west-1")
        while not conn("HEXISTS", "homestead:restore", 0):
            need(first.poll() is None, "void: the first run ended too soon")
        first.send_signal(signal.SIGSTOP)
        if subprocess.run(restore + [flag for flag in sys.argv if flag == "--others-stopped"]).returncode:
            first.send_signal(signal.SIGCONT)
            need(first.wait(60) == 0 and not conn("EXISTS", "homestead:restore"), "neither run finished the restore")
        conn.load(("SET", k, "new") for k in keys)
        first.send_signal(signal.SIGCONT), first.wait(60), time.sleep(2)
        got = until_answered(lambda: conn.pipeline([("GET", k) for k in keys]), 20, "reads are refused")
        need(got.count("new") == len(keys), f"{got.count('old')} of {len(keys)} confirmed writes were overwritten")
