"""backups.md: "Until the restore has ended, clients get TRYAGAIN", and "If it is interrupted, the same command resumes it".

Ann's balance of 100 is backed up. A whole restore begins, from a bucket that is 150 ms away. An application has come early, and repeats her
deposit of 5 for as long as it gets TRYAGAIN. The restore gets Ctrl-C while it reads the backup through, and the same command is given again.
She must end with 105. With --control the Ctrl-C comes a little later, once the restore has begun to write."""
from lib.backups import *
from lib.valkey import relay

with s3() as (_, url):
    with real(shards=1, regions=("west", "east")) as c:
        c.conn("west-1").load(("SET", "balance:{%s}" % u, 100) for u in ["ann", *range(5000)])
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    url = url.replace(":15000", f":{relay(15000, lambda data: data, 0.075)}")
    with real(shards=1, regions=("west", "east")) as c:
        conn, words, replies = c.conn("west-1"), ["restore", "--from", url, "--addr", c.addr("west-1")], []
        run = subprocess.Popen([c.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while "being restored" not in str(conn("GET", "balance:{ann}")):
            need(time.sleep(0.01) or run.poll() is None, "the trial is void: no fence was seen")

        def deposit(app):
            while str(reply := app("INCRBY", "balance:{ann}", 5)).startswith("TRYAGAIN"):
                time.sleep(0.05)
            replies.append(reply)
        (application := threading.Thread(target=deposit, args=(c.conn("west-2"),), daemon=True)).start()
        time.sleep(0.2)
        while control and ask(c, "west-1", "DBSIZE") < 2:
            time.sleep(0.02)
        need(control or conn("EXISTS", "homestead:restore") == 0, "the trial is void: the check was over too soon")
        run.send_signal(signal.SIGINT)
        print("first: ", run.communicate()[0].strip().splitlines()[-1], f"(exit {run.returncode})")
        time.sleep(2)
        print("status exits with", c.run("west-1", "status")[0])
        print("second:", said(tool(c, *words)))
        application.join(10)
        print("the deposit got", replies, "and Ann has", balance := ask(c, "west-1", "GET", "balance:{ann}"))
        sys.exit(balance != "105")
