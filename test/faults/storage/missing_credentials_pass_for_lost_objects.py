"""Nodes have `credentials=file` for their history bucket. The file of keys is away for some seconds, while an export reads the shard.
No follower may call itself damaged, and `backup list` must not say that there is no backup. --control leaves the file, but with wrong keys."""
from lib.bucket_outage import *

with tempfile.TemporaryDirectory() as folder, s3() as (_, url):
    url += "&credentials=file"
    keys = os.environ["AWS_SHARED_CREDENTIALS_FILE"] = f"{folder}/credentials"

    def write_keys(secret):
        open(keys + ".new", "w").write(f"[default]\naws_access_key_id = trial\naws_secret_access_key = {secret}\n")
        os.rename(keys + ".new", keys)

    write_keys("trial-secret")
    with history_in(url) as c:
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", url)[0] == 0 and c.healthy("west-1"), "the trial is void: no backup")
        write_keys("wrong") if control else os.remove(keys)
        print("backup list:", listed := said(tool(c, "backup", "list", "--from", url)))
        read_for_a_while(c)
        write_keys("trial-secret")
        expect_no_damage(c)
        need("no backup" not in listed, "a sound backup was not found")
