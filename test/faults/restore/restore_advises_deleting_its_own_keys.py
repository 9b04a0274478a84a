"""backups.md: a whole restore "stops if it meets [a key] that a client has written", and "the same command resumes it".

No client writes here. 20,000 users have one key, and 50 have a hash of 1,500 fields. A whole restore is paused, as by Ctrl-Z, and the
operator gives the same command again. That ends with "let it end", so the operator wakes the first. If that says to delete a user's
keys and go on, the operator does. Once the restore exits with 0, every user must be there. With --control, there is no second run."""
from lib.backups import *

keys = ["orders:{u%d}" % i for i in range(50)]
with tempfile.TemporaryDirectory() as backup:
    with real(shards=1, regions=("west", "east")) as c:
        c.conn("west-1").load((("HSET", k, *(w for i in range(1500) for w in (i, "kettle"))) for k in keys), batch=10)
        c.conn("west-1").load(("SET", "cart:{small%d}" % i, "kettle") for i in range(20_000))
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(backup))[0] == 0, "the trial is void: no backup")
    with real(shards=1, regions=("west", "east")) as c:
        words, conn = [c.binary, "restore", "--from", f"file://{backup}", "--addr", c.addr("west-1")], c.conn("west-1")
        begin = lambda: subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        def end(name, p):
            print(name, line := p.communicate(timeout=120)[0].strip().splitlines()[-1], f"(exit {p.returncode})")
            return line
        run = begin()
        while conn("HEXISTS", "homestead:restore", 0) != 1:
            need(run.poll() is None, "the trial is void: the first run ended too soon")
        run.send_signal(signal.SIGSTOP)
        time.sleep(3) if control else end("second:", begin())
        run.send_signal(signal.SIGCONT)
        line = end("first: ", run)
        if named := re.search(r'restoring "(\w+)".*delete those keys', line):
            print("the operator deletes", ask(c, "west-1", "DEL", "orders:{%s}" % named[1]), "key of", named[1])
        if run.returncode:
            end("again: ", run := begin())
        need(run.returncode == 0, "the restore does not finish")
        wrong = {k: r for k in keys if (r := conn("HLEN", k)) != 1500}
        print("not as in the backup:", wrong)
        sys.exit(bool(wrong))
