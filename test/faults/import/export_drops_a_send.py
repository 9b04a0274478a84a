"""Buyers pay sellers by HS.SEND while an export is taken. The export must have all the money, or fail and say how many sends it lacks."""
from lib.backups import *
from lib.valkey import valkey

with cluster("--memory", "128MiB", "--shards", "2") as c, valkey() as other:
    c.conn("us-west").load([("SET", f"balance:{{us-west/b{i}}}", 10_000) for i in range(20)])
    done = threading.Event()

    def pay():
        conn = c.conn("us-west")
        while not done.is_set():
            conn.pipeline([("HS.DO", f"{{us-west/b{i}}}", "RUN", 3, "DECRBY", f"balance:{{us-west/b{i}}}", 1, 4, "HS.SEND", "INCRBY", f"balance:{{eu-north/s{i}}}", 1) for i in range(20)])
            time.sleep(0.02)
    (payer := threading.Thread(target=pay)).start()
    time.sleep(2)
    export = lambda *flags: tool(c, "export", "--addr", c.nodes("us-west")[0]["addr"], *flags)
    file = f"{c.dir}/commands"
    lines, commands, accepted = export(), export("--format", "resp", "--out", file), export("--break-sends")
    done.set(), payer.join()
    until_answered(lambda: export().returncode == 0 or Error(), 30, "an export fails though nobody pays")
    in_lines = lambda d: sum(int(json.loads(line)["value"]) for line in d.stdout.splitlines())
    subprocess.run(["redis-cli", "-p", str(other.port), "--pipe"], stdin=open(file), check=True)
    in_commands = lambda _: sum(map(int, other.ask("MGET", *other.ask("KEYS", "*"))))
    lacks = []
    for d, count in (lines, in_lines), (commands, in_commands), (accepted, in_lines), (export(), in_lines):
        lacks.append(lack := 200_000 - count(d))
        print(f"{lack} are missing;", said(d))
        need(lack == sum(map(int, re.findall(r"lacks (\d+) send", d.stderr))), "it does not say how many sends it lacks")
        need(bool(d.returncode) == (lack > 0 and d is not accepted), "the exit code is wrong")
    need(all(lacks[:3]), "the trial is void: no send was under way")
