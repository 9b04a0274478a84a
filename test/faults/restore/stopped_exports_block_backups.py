"""40 exports are interrupted with Ctrl-C, as by a job's time limit. A backup must still work afterwards. With --control they run to their end."""
from lib.operator_kit import *

with real(regions=("west", "east"), shards=1) as c:
    c.conn("west-1").load((("SET", f"order:{{u{i}}}", os.urandom(500).hex()) for i in range(3000)), 200)
    for i in range(40):
        export = subprocess.Popen([c.binary, "export", "--addr", c.addr("west-1"), "--partition", f"u{i}", *(() if control else ("--rate", "256KiB"))],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not control:
            time.sleep(1)
            export.send_signal(signal.SIGINT)
        export.wait()
    done = tool(c, "backup", "create", "--no-encrypt", "--to", folder_bucket(f"{c.dir}/backups"), "--addr", c.addr("west-1"))
    print(said(done))
    need(done.returncode == 0, "no backup can be made")
