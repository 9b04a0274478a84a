"""Any moment that a backup covers can be restored. The nodes back themselves up with [backup], to an S3 server that stalls once,
for ten seconds. One region is busy, and another writes a little. It is a race, so up to twelve clusters try it.
With --control the server does not stall."""
from lib.backups import *

SHARDS = 3


def trial(server, url):
    with real(shards=SHARDS, top=f'[backup]\nto = "{url}"\nregion = "eu"\n') as c:
        place = "--from", url, "--key-file", f"{c.dir}/homestead-config/backup.key"
        done = threading.Event()

        def write(region, user, pause):
            conn, n = c.conn(f"{region}-1"), 0
            while not done.wait(pause):
                n += 1
                with contextlib.suppress(OSError):
                    conn("SET", f"page:{{{user}}}:{n % 50:02}", os.urandom(500).hex() * 50, "EX", 3600)

        def writers(region, pause):
            """One for each shard."""
            users = {ask(c, "west-1", "CLUSTER", "KEYSLOT", user) * SHARDS // 16384: user for user in (f"{region}/u{i:02}" for i in range(30))}
            return [threading.Thread(target=write, args=(region, user, pause), daemon=True) for user in users.values()]

        need(c.wait(lambda: "The backup has every write" in c.run("west-1", "status")[1], 60), "the trial is void: the backup did not begin")
        busy, quiet = writers("west", 0.004), writers("east", 0.03)
        control or server.send_signal(signal.SIGSTOP)
        for thread in busy:
            thread.start()
        time.sleep(10)
        server.send_signal(signal.SIGCONT)
        for thread in quiet:
            thread.start()
        time.sleep(4)
        done.set()
        ask(c, "west-1", "SET", "order:{ann}", "kettle")
        time.sleep(8)
        print("verify gives", said(verified := tool(c, "backup", "verify", *place)))
        if verified.returncode:
            print("status says:", *(line for line in c.run("west-1", "status")[1].splitlines() if "backup" in line or "healthy" in line))
            print("list gives", said(tool(c, "backup", "list", *place)))
            c.close()
            with real(shards=1, port=14400) as new:
                for at in "latest", "end":
                    print(f"restore --at {at} gives", said(tool(new, "restore", *place, "--at", at, "--addr", new.addr("west-1"))))
        return verified.returncode == 0


with s3() as (server, url):
    sys.exit(not all(trial(server, url.replace("/trial", f"/trial{i}")) for i in range(5 if control else 12)))
