"""A backup checks that each object is still there, and copies a shard again if one is missing.
Its nodes are killed and started, so it goes on in a new journal. The old journal, which readers need for a day, then loses a slot.
The latest moment must be restorable again within the five minutes between checks. --control loses nothing."""
from lib.backups import *
import glob

with tempfile.TemporaryDirectory() as folder:
    url, journals = folder_bucket(folder), lambda: glob.glob(f"{folder}/journals/*")
    with real(regions=("west", "east"), shards=1, top=f'[backup]\nto = "{url}"\nencrypt = false\n') as c:
        has = lambda value: value in tool(c, "export", "--from", url).stdout
        ask(c, "west-1", "SET", "cart", "kettle")
        need(c.wait(lambda: has("kettle") and glob.glob(f"{folder}/shards/*/*/log/~*"), 60), "the trial is void: the backup has no journal")
        c.stop(*c.names(), sig=signal.SIGKILL)
        dead = journals()
        c.start(*c.names())
        ask(c, "west-1", "SET", "cart", "teapot")
        need(c.wait(lambda: has("teapot") and len(journals()) > len(dead), 60), "the trial is void: the backup did not go on")
        for journal in () if control else dead:
            os.remove(f"{journal}/07")
        ask(c, "west-1", "SET", "cart", "tulips")
        took = c.wait(lambda: time.sleep(2) or has("tulips"), 330)
        need(took, f"status exits with {c.run('west-1', 'status')[0]}, and an export of the latest moment gives {said(tool(c, 'export', '--from', url))}")
        print(f"the latest moment could be read after {took} s")
