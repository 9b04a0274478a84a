"""monitoring.md: status's advice under TO DO and ALSO loses nothing. backups.md: with --match, "all other keys keep their later writes".

A seller has 40,000 offers and a balance of 100, and is backed up. The balance is then confirmed as 250. A restore of --match 'offer:*' is killed.
The operator on call does what status says: "restore that --partition with --replace". The balance must stay 250.
With --control the operator repeats the killed command instead, as status used to advise."""
from lib.backups import *

with real(shards=1, regions=("west", "east")) as c:
    url, key = folder_bucket(f"{c.dir}/backups"), "balance:{west/seller}"
    restore = "restore", "--from", url, "--addr", c.addr("west-1"), "--at", "latest", "--replace"
    c.conn("west-1").load((("SET", f"offer:{{west/seller}}:{i}", "x" * 200) for i in range(40_000)), 500)
    ask(c, "west-1", "SET", key, 100)
    need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0, "the trial is void: no backup")
    ask(c, "west-1", "SET", key, 250)
    with subprocess.Popen([c.binary, *restore, "--match", "offer:*"]) as first:
        need(c.wait(lambda: "being restored" in c.conn("west-1")("GET", key), 20), "the trial is void: no fence was seen")
        first.kill()
    advice = lambda: re.search(r"(?s)\n(TO DO|ALSO).*homestead restore.*", c.run("west-1", "status")[1])
    need(c.wait(advice, 120), "the trial is void: no advice")
    print(c.run("west-1", "status")[1])
    wide = not control and "that --partition" in (text := advice()[0]) and "--match" not in text
    print(said(tool(c, *restore, *(["--partition", "west/seller"] if wide else ["--match", "offer:*"]))))
    print("the balance was confirmed as 250, and is", balance := ask(c, "west-1", "GET", key))
    sys.exit(balance != "250")
