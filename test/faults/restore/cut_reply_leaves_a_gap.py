"""S3 answers 503 for 30 s. As it returns, one reply breaks off halfway, as when a server restarts. No object is harmed, and the nodes still have every change.
So the moments of the outage must be restorable. With --control that reply is whole."""
from lib.operator_kit import *

s3 = S3()
with real(regions=("west", "east"), shards=1, top=f'[backup]\nto = "{s3.url}"\nencrypt = false') as c:
    os.environ["AWS_ACCESS_KEY_ID"] = "operator"
    key, done = "cart:{ann}", threading.Event()
    has = lambda value, *at: f'"{value}"' in tool(c, "export", "--from", s3.url, "--partition", "ann", *at).stdout

    def others():
        while not done.wait(0.1):
            ask(c, "west-1", "SET", "seen:{bob}", now())
    ask(c, "west-1", "SET", key, "kettle")
    threading.Thread(target=others, daemon=True).start()
    need(c.wait(lambda: has("kettle"), 40), "the trial is void: no backup")
    time.sleep(5)
    s3.fault = lambda method, path, _: 503
    time.sleep(10)
    ask(c, "west-1", "SET", key, "teapot")
    time.sleep(2)
    moment = now()
    time.sleep(2)
    ask(c, "west-1", "SET", key, "mistake")
    time.sleep(16)
    cuts = [] if control else ["cut"]
    s3.fault = lambda method, path, key_id: cuts.pop() if cuts and key_id == "trial" and method == "GET" and re.search("/log/|/head", path) else None
    if not control:  # the follower and its pruner each read the log's end, at the same instant
        cuts.append("cut")
    need(c.wait(lambda: has("mistake"), 60) and not cuts, "the trial is void: the backup did not go on")
    done.set()
    print(backup_status(c, "west-1"))
    print(tool(c, "backup", "list", "--from", s3.url).stdout, said(tool(c, "backup", "verify", "--from", s3.url)))
    print("lines in the logs on a gap or damage:", [line for n in c.names() for line in open(f"{c.dir}/{n}.log") if re.search("has a gap|damaged", line)])
    print(c.run("west-1", "restore", "--from", s3.url, "--partition", "ann", "--replace", "--at", moment))
    need(ask(c, "west-1", "GET", key) == "teapot", "the changes of the outage were dropped")
