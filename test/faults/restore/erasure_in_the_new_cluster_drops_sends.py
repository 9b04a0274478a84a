"""sends.md: after a whole restore, each send that was made by the moment "runs exactly once, so totals hold", and an erased sender's
"are still delivered". backups.md: a restore "learns of erasures from the backup, and from the cluster that it writes to".

Ann keeps paying Bob while a backup is made. She is erased after its last update, so the operator erases her in the new cluster
before the restore, lest she come back. Bob must get every payment that she had made by the moment.
With --control she is erased in the old cluster, and the backup is updated."""
from lib.backups import *

ANN, BOB = "paid:{us-west/ann}", "balance:{eu-north/bob}"
with tempfile.TemporaryDirectory() as backup:
    url, done = folder_bucket(backup), threading.Event()
    with cluster("--shards", "2", "--memory", "128MiB") as c:
        def pay(conn):
            while not done.is_set():
                conn.do(ANN, ("INCR", ANN), ("HS.SEND", "INCR", BOB))
        back_up = lambda: need(tool(c, "backup", "create", "--no-encrypt", "--to", url, "--addr", c.nodes()[0]["addr"]).returncode == 0, "the trial is void: no backup")
        back_up()
        (payer := threading.Thread(target=pay, args=(c.conn("us-west"),))).start()
        time.sleep(2)
        at = now()
        time.sleep(1), done.set(), payer.join()
        back_up()
        then = {row["key"]: row["value"] for row in map(json.loads, tool(c, "export", "--from", url, "--at", at).stdout.splitlines())}
        need(then[ANN] != then[BOB], "the trial is void: no send was on its way")
        if control:
            until_answered(lambda: c.conn("us-west")("HS.ERASE", ANN), 20, "the trial is void"), back_up()
    with real(shards=2, regions=("west", "east")) as c:
        if not control:
            ask(c, "west-1", "HS.ERASE", ANN)
        print(said(restored := tool(c, "restore", "--from", url, "--at", at, "--addr", c.addr("west-1"))))
        need(restored.returncode == 0 and ask(c, "west-1", "GET", ANN) is None, "the trial is void")
        whole = c.wait(lambda: ask(c, "west-1", "GET", BOB) == then[ANN], 15)
        print(f"Ann had paid {then[ANN]}. Bob has {ask(c, 'west-1', 'GET', BOB)}, and {ask(c, 'west-1', 'XLEN', 'homestead:send-errors')} sends are recorded as failed.")
        sys.exit(not whole)
